# A reset of ledger time that committed late revived `expired` transfers

**Found by** an independent tester (a model) of the core.

**How it showed.** Ledger time was 10 days ahead. The leader appended a reset 8 s before its time, behind a large batch on a slow link. After that time, every replica answered `expired` for a new transfer, which settled once the reset had committed.
`governance submit` also reported a refusal, although the reset executed.

The same tester paused an origin across a reset. It then committed its old batch before the reset, and answered `expired` for a transfer that had settled meanwhile.

**Cause.** A replica answered `expired` for any `created_at` that its clock had reached, as if it committed every reset before that reset's time. A read barrier covers only co-signed entries.
And followers compared the reset's time with their clocks at each repeated submission.

**Fix.** `ExpiryGuard` tracks the latest moment at which the leader's whole log had only entries that this replica has since committed. A follower takes that log's end from the heartbeats, and dates it by an answered probe, because a heartbeat can be delayed.
Any reset that commits later was appended after that moment, and so names a time over 5 s after it. While ledger time is ahead of the replica's clock, a `created_at` is answered `expired` only up to 2.5 s after that moment, and `UNAVAILABLE` otherwise.
A follower's refusal of a reset is retryable, so only the leader's ends `governance submit`.

| Design that was not built | Why |
|---|---|
| Followers refuse to co-sign a reset whose time has passed | A frame that no leader can drop would stop the ledger |
| A larger margin | No margin bounds an outage |

**Cost.** While ledger time is ahead, a replica without a leader, or over 2.5 s behind it, gives no `expired` for a current transfer. Ordinary expiries are unaffected.

**What remains.** The argument needs clocks within 2.5 s of the leader's, and a replica that commits the reset before its clock reaches the wrong ledger time.

**Tests.** `tests/integration/test_late_time_reset.py`, whose two tests fail without the fix, and the scenario `reset_that_commits_late_revives_no_expired_transfer`.
