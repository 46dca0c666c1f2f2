# A replica whose slow clock was corrected at its start never answered `expired`

**Found by** simulator seed 33043, in which the leader answered an old transfer with `unavailable` for good.
Seed 2602 of `--conditions` failed in the same way at 33d4c66, and passes there with this fix alone.

**Cause.** A replica answers `expired` only for times that its clock has reached without a forward step, and committed time raises a clock that started slow.
It did so from the second observation of committed time on. A correction between the first two counted as a step, and ended the raising.

**Fix.** The first observation raises it too. It costs nothing.

**Test.** `LedgerClockTest.SlowClockThatIsCorrectedAfterTheFirstCommitReachesCommittedTime`. The correction must fall within one tick, and the bug was not shown on real processes.
