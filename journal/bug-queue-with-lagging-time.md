# The queue trusts a ledger time that lags

**Found by** a tester (a model), in two forms. After a long outage, an old transfer funded a payment that had expired days earlier. After most clocks stepped back, a quiet ledger netted nothing, and settled a payment after its expiry.

**Cause.** Ledger time takes the later of two candidates only for a transfer that asks for it. A new transfer's deadline is also compared with the clocks, but the scheduler knew only ledger time.

**Fix.** From format version 5, a checkpoint's leaf states the later candidate. A payment that expires between the two times neither settles nor expires, and netting counts the seconds of the later one.
A follower does not count a run whose time it would refuse, so a leader that holds payments back with a false time is replaced.
After a backward step, open payments also ask for the elapsed time, if the last active members agree with it and no jump is unconfirmed.

| Option | Why not |
|---|---|
| Reject by the later time | One forward step that ledger time ignores, or one bad leader, would reject every open payment |
| Skip the run with a control entry | One member's short expiry would stop all queues |
| Reuse the `clock_time` of the skip attestation | No leaf covers it, so a host could remove it from history, and the audit would accuse the ledger |
| Always follow the elapsed time | After wrong clocks are corrected, that confirms the wrong time |

**Tests.** `queue_time_scenarios.cc`, two tests of `queue_rules_test.cc`, and random report times in `generated_queue_test.cc`.

**Cost.** 9 bytes per frame. While a majority's clocks are ahead, payments that expire within that lead wait.
