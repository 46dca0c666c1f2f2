# A cancelled payment is paid after a disaster recovery

**Found by** an independent test, and known since 1.3.0. A recovery lost a payment's opening and its cancellation, and a library's resend settled.

**Cause.** The recovery paused only members with open payments, and a paused member's new payment settled at once if it had the funds.

**Fix.** From format version 5, a recovery pauses every member, and a paused member's payments open. One that is dated before the recovery pauses its member again, under a new ID, so no earlier command releases it.
`prepare` can have a slow clock, so the first resumption of any member raises that date to its ledger time. The recovery's first frame has version 5 even if its sources have version 4.

Commit 0ed619c0 kept an epoch and a date per member, and took a missing record for a pause. That changed a released table, and paused every member that joined years later.
Here only those are paused that join within the duplicate window, since the lost entries may have admitted them too.

**Tests.** `test_finality_across_recovery.py`, `test_pause_after_recovery.py`, and two tests of `queue_rules_test.cc`.

**Cost.** Every member that uses the queue must resume after a recovery, and again after a late resend.

## What remains

- After the resumption, a resend with a new `created_at`, or with one from clocks that were ahead, equals a new payment. `test_fast_clocks_before_recovery.py` shows the second.
- Sources below format version 4 recover at their version, with the old rule.
