# Three regressions of the cheap copies and polls

The changes of [client-backlogs](client-backlogs.md) let a call wait for another call's request. Testers found three cases in which that was wrong. None was released.

| Symptom | Cause | Invariant now |
|---|---|---|
| A client repeated a funding and its debit during an outage, and the debit got AM04. Another client had the funding open | A `TransferCopy` bypassed the `TransferMerger`. It failed at its first deadline, while the debit was extended in place | Every call without a chain passes the merger before it can become a copy. Overdue copies and batches leave the queue in the order of their calls, and an extended copy is encoded at its position |
| A copy of a postdated transfer blocked its client for 17 s, and a repeated postdated array blocked a gateway for 13 s. Both now take 10 ms | Each retry of the original moved the copy's resend time | A call waits only for a request that is in its `StreamOrder`, and so delays its own client too. That also covers an expired transfer that waits for an archive |
| Of 20,000 polls of queued payments, 11,100 timed out. All now take 1.3 s | The limit of 400 polls a second applied although no submission was left | A poll is notified when the last submission ends without a final receipt, or when a request leaves its `StreamOrder`. It is then an ordinary read |

## Options that were not built

- **Searching the queue for a later copy at a deadline.** It misses a copy that has been sent meanwhile, and repeats the merger's logic.
- **Fixing the resend time at the first attempt.** After a failover, the copies of all resent batches would be due at once.

## Costs

A copy now has an entry in the merger, which hashes its payload. Its first repetition on the same client stores the payload.
A handle is released without a lock only once its transfer has a receipt. Otherwise the last submission could miss a concurrent subscriber.
Neither cost was measured by itself. In one run each, both of the testers' outage cases still drain within 30 s: 79,400 transfers at half of the peak, and 57,300 with resubmissions at 35%.
