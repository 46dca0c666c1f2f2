# A recovery across one lost frame served no entry before the snapshot

**Found by** an independent tester (a model) of the operator's tools, and by 19 of 10,000 seeds of `lemark-sim --disasters`. It is a regression of [an earlier fix](bug-recovery-drops-unreached-snapshot.md).

**How it showed.** The only disk had one damaged frame before its snapshot, and no archive had it. After `prepare --allow-damage` no entry before the snapshot had a receipt.
The output said that the first entries "stay in the archives", and the listed loss named neither the other entries nor the payments that would time out.

**Cause.** The copy began at the first log file after the damage. A replica hashes its log forwards from a Merkle frontier, and had none there. The intact frames before that file were not copied at all.

**Fix.**

- `prepare` copies every intact frame after the archives' end, and lists only the entries that no source has.
- It copies the manifest with the earliest frontier after the loss from which the frames hash to the snapshot's root. A replica that cannot rebuild a range from its start tries that frontier. It needs no trust, since each segment is verified against its successor.
- The proposal states up to which index receipts are unavailable, that the replicas stay unhealthy, and which payments do not settle.

The peers then still lacked the last few segments, because of [a bug of the backfill](bug-backfill-drops-started-segments.md).

**The simulation.** In each of the eight failing seeds that were read, no survivor and no archive had some frame before the snapshot. The test required healthy replicas and a receipt for every entry, which no recovery that keeps the snapshot can give.
Before the earlier fix such a recovery ended the ledger at the gap instead, and revoked the later receipts. Restoring that would lose more, and reporting health with a gap would be false.

So the test changed for those seeds alone, which it identifies by its own scan of the files. It first checks the recovery that keeps the snapshot: it commits, and each replica serves every receipt before the snapshot that the proposal does not exclude.
It then recovers with `--from-genesis`, and applies all of the earlier checks.

**An attempt that failed.** The replica took only the earlier of the manifest's two frontiers. That precedes the gap if the damaged segment was the last sealed one.

**Cost.** Before it hashes a range of its log, a replica reads the record headers of those files, so that a permanent gap does not make it hash the same prefix four times a second.
Only checksums verify the frames before the frontier. `lemark audit` warns that the copied manifest has no index, until a replica replaces it. No format changed.

**What remained** is [fixed](lost-ranges.md): the entries before the lost frame had no receipts, and the replicas stayed unhealthy and trimmed no log.
The damaged disk's index objects may still have the leaves, but peers exchange only frames, so using them needs a change of the protocol. That was not tried.

**Test.** `test_unarchived_recovery_gap.py`, which was an expected failure.
