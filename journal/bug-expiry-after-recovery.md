# An expired transfer executed after a disaster recovery

**Found by** an independent tester (a model) of the operator's tools. A member paid an expired invoice under a new reference. After a recovery from an older disk, it
resubmitted both transfers, and both settled.

**Cause.** The ledger resumed at the salvaged ledger time, so its retention horizon was below the one from which the lost replicas had answered.

**Fix.** The resume checkpoint has the time of `prepare`, also if the source is the output of an earlier attempt. Two recoveries from the same entries then have
different checkpoints with one ID, so the reader tells them apart by root.

**A regression**, found by an independent tester (a model) of the fix. With `prepare` on a host one hour ahead, the recovered ledger elected no leader: no certificate covers the resume frame,
so the empty replicas held it back as a frame from the future. They accept any time through the resume index, whose root the governors have signed.
`test_a_recovery_whose_resume_time_is_in_the_future_settles_transfers` shows it.

**Cost.** The host's clock matters: one that is far ahead expires new transfers until governors reset ledger time. Two runs give the same root only with the same `--ledger-time`.
An expiry that rested on a lost shortening of the duplicate window can still be undone.

**Test.** `test_an_expired_transfer_stays_expired_after_a_recovery_from_an_older_disk`.

## A lost change of the window

An independent tester (a model) of the core shortened the window from five days to one, got `expired` for a transfer of two days before, and recovered from a disk without that change. The transfer then settled.
The resume checkpoint restores ledger time, but the horizon came from the salvaged window. `prepare` proposes the shortest window of the configurations that `--history` has and the sources lack.
A change that no history file shows either cannot be known. `test_transfer_expired_under_a_lost_window_stays_expired` shows the fix.
