# A recovery dropped a snapshot that the archives did not reach

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** The only archive ended before the surviving log began. `prepare` stopped, and with `--allow-damage` it kept 459 of 1,506 entries, although the disk had an intact certified snapshot and every entry after it. Without an archive it could not recover at all. An archive with a gap, inside a data directory, had the same effect: 85 of 835 entries.

**Cause.** It passed a gap within the archives, but needed an archived frontier after the gap. Without one the snapshot counted as unusable, and the replay began at genesis.

**Fix.** A gap after the archives' end is a listed loss too. The copy starts at the first log file or local segment from which the disks have every frame of the snapshot's terms. Frames that are all present and contradict the snapshot still make it unusable.

**An attempt that failed.** Taking the frontier from a local manifest dropped the frames of a replica that had stopped before it sealed them.

**Cost.** Only checksums verify the frames between the gap and the snapshot, until a replica rebuilds them against the tree. The new replicas need the gap from an archive to be healthy; `--from-genesis` still ends the ledger before it.
If no archive has the gap, they stay unhealthy for good and pay no UUID. This fix also left out the intact frames before the gap, left every entry before the snapshot without a receipt, and failed seeds of the disaster simulation: see [that regression](bug-recovery-across-unarchived-gap.md).

**Test.** `test_recovery_keeps_a_snapshot_that_the_archives_do_not_reach`.
