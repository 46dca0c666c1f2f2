# A second recovery across a gap ignored every manifest

**Found by** `test_copied_entry_stays_provable_after_an_unarchived_gap`, which failed once under load, and then in 1 of 32 repetitions. It is a flaw of [the fix of a recovery across a gap](bug-recovery-across-unarchived-gap.md).

**How it showed.** The source had every segment from entry 339 on. But `recovery prepare --allow-damage` copied no manifest, and listed entries 1 to 2524 as unavailable. The new replicas served no receipt before the snapshot.

**Cause.** `prepare` considered only manifests whose certificate it could verify with the snapshot's configurations. A backfilled segment inherits the certificate of its successor.
The source had installed the old configuration's snapshot, and indexed a commit of the new configuration before its first segment. So all of its backfilled manifests named a configuration that its snapshot did not know. Usually the first segment wins that race.

**Fix.** A manifest of a later configuration is a candidate too. The certificate only limits the number of attempts: a frontier is accepted once the frames after it hash to the snapshot's certified root.

`read_certified_manifest` has a similar condition for archived segments, and keeps it. That function decides what is not copied, so a rejection there makes `prepare` copy the range or stop.

**Attempts that failed.** Two forms of the test did not force the race. Restoring the old snapshot alone failed in 0 of 4 runs without the fix, and repeating the backfill from the old snapshot in 5 of 8.

**Cost.** None. No format changed.

**Test.** `test_prepare_uses_a_manifest_of_a_later_configuration_than_the_snapshot` failed in 6 of 6 runs without the fix.
