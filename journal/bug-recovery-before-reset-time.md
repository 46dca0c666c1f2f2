# After a recovery before a reset's time, one future transfer expired current ones

**Found by** an independent tester (a model) of [an earlier fix](bug-restart-before-reset-time.md).

**How it showed.** Governors reset ledger time to 22 s ahead, with a duplicate window of 8 s, and a disaster recovery finished in those 22 s.
Later, a transfer dated 12 s ahead settled, and another member's current transfer was answered `expired`.

**Cause.** `LedgerClock` recognizes a reset's time by its equality with committed time. The resume checkpoint is one microsecond later, so the new replicas took it for the present, and their extrapolation kept that lead.

**Fix.** Each recovery adds a configuration. So `Leadership` counts a committed time as the reset's if it is later by at most one microsecond per configuration. Nothing changes on a ledger without a reset.

**Cost.** That of the earlier fix, now also after a recovery.

## What remains

The extrapolation keeps the lead of any other resume time that is in the future when the new replicas start. The tester showed it with `prepare --ledger-time`.
By the code, a fast clock on the host of `prepare` does the same, as can a reset that was still pending, which has no link. A restart of every replica after that time removes the lead.

Treating every resume checkpoint's time like a reset's was rejected by reasoning, and not built. The recovery's link does not contain that time, so a replica that starts from a later snapshot cannot know it without a change of format.
Also, new replicas with slow clocks need an ordinary resume time to continue payments, and cannot tell it from a future one.

## Tests

`test_replicas_that_recover_before_the_reset_time_refuse_a_future_transfer` in tests/integration/test_late_time_reset.py.
Governors have since [stopped signing](finality-across-recovery.md#the-time-of-a-recovery) a future resume time.
