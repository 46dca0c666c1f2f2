# A recovered ledger of version 3 cannot reset its time

**Found by** a tester (a model). A ledger of 1.2.0 whose time was ten days ahead was recovered with 1.3.0, and settled nothing.

**Cause.** Version 4 waits for a reset, and 1.3.0 left resets below version 4 to release 1.2.0, which cannot read the recovery.

**Fix.** The refusal exists because a replica of 1.2.0 answers `expired` while ledger time is ahead. None runs after such a recovery, and the old rule revives nothing before the proposed time. So the leader accepts a reset to a time that follows the recovery.

**Test.** `test_time_is_reset_after_a_recovery_from_the_previous_release`.

**Cost.** None. Execution is unchanged.
