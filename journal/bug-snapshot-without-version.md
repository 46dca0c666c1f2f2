# A replica with only a snapshot assumed format version 1

**Found by** an independent tester (a model) of the slow links, from the code. Another showed it on real processes: such a replica counted a peer that had been reverted to release 1.1.0, and answered a stale balance.

**Cause.** A replica takes the format version from its last frame, or from the announcements of all replicas. Without a frame after its snapshot, and with one peer down or reverted, it assumed version 1.
By reading, that also omitted the check of recent spellings.

**Fix.** A snapshot's marker and manifest carry the log's version, which holds until the first frame. So manifests have version 3 once that is active.

**An attempt that was dropped.** A follower at version 1 redirected submissions while it lagged. Its scenario passed without it, because a replica with an empty log is recovering and takes none.

**Test.** `test_replica_with_only_a_snapshot_does_not_count_a_reverted_machine`, which fails without the fix.
