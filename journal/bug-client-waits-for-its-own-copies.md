# A client stays one resubmission interval behind

**Found** in runs on three sites, before the release. After the loss of a site, every later second had a p99 of 340 to 350 ms, while the replicas had no queue, refused nothing and ordered no copy.
The figure gave it away: it is the banks' timer of 300 ms plus one commit. Only the largest member had it.

**Cause.** A refusal pauses one client. The bank resubmits that client's transfers through the next one, which sends them, since they are not in flight. The first client then finds its oldest transfer in flight there, and waits for that receipt.
Meanwhile its next transfers reach the age of 300 ms too. With more than one transfer per commit, that never ends.
`CopyDelay` limits such waits, but [exempts a call](client-backlogs.md#when-a-copy-is-sent) until its resend time. That time used the absolute difference of the two calls' ages, so it also exempted the earlier call.

**Fix.** The difference keeps its sign. An earlier call's waits count, and after 300 ms of them its client sends its queue.

`T6-leader-starved,lost-site=a,fault-start=2,fault-duration=2,duration=12`, in three alternating runs:

| | Seconds after the fault with a p99 above 300 ms, of 8 |
|---|---|
| Before | 4; 8; 8 |
| After | 2; 2; 1 |

**Test.** `TimeInTheQueueDoesNotCountForTheResendTime` checks the sign. No test has the whole cycle.
