# A replica without frames assumed format version 1

**Found by** an independent tester (a model) of the slow links, from the code. That effect was shown in the simulator only.

**Cause.** A replica takes the format version from its log, or from the announcements of all replicas. With no frame in memory, as before its first or after a snapshot, and one peer down, it assumes version 1, which has no check of recent spellings. It
admitted batches for half an election timeout after it first heard the leader, and sent them once it had caught up. A retry in another spelling could then pay again.

Another tester (a model) showed a second effect on real processes. A replica with only a snapshot counted a peer that had been reverted to release 1.1.0, and answered a stale balance.

**Fix.** A snapshot's marker and manifest carry the log's version, so manifests have version 3 once that is active. A follower at version 1 redirects submissions while its log ends before the highest certificate that it knows.

**Cost.** During an upgrade from 1.0.0, a follower that is briefly behind redirects to the leader, where that release's clients send anyway.

**Tests.** The scenario `replica_without_frames_takes_no_batch_at_the_initial_version`, and `test_replica_with_only_a_snapshot_does_not_count_a_reverted_machine`. Both fail without the fix.
