# A fork was reported as corrupt memory

**Found by** a tester (a model).

**How it showed.** A leader forked seven voters while snapshots were due. The replicas of one side logged "memory is corrupt" and reloaded, and got the fork proof afterwards.

**Cause.** Any difference from the snapshot that a majority had signed counted as corruption. That majority can be the other side of a fork.

| Option | Result |
|---|---|
| Compare the snapshot's checkpoint with the replica's own | The signed `SnapshotId` has no root, and both sides have the same term and index |
| Compare the signers with those of the replica's certificate | Two majorities of one log can share only the leader, as those of a fork do |
| Send the certificate of the snapshot point to all peers, and wait for a proof | Chosen. It needs no new message |

**Fix.** `SnapshotMismatch` reloads only if no fork proof exists after three election timeouts. The replica does not save the snapshot meanwhile.

**Cost.** A replica whose corruption no checksum has found runs 0.9 s longer by default, after up to a whole snapshot interval. If a partition hides the other side for that long, the replica still reloads, and its log says that no peer has proved a fork.

**Tests.** The scenarios `snapshot_mismatch_with_a_fork_proof_is_no_memory_corruption` and `snapshot_mismatch_without_a_fork_proof_reloads_the_replica`, and `test_the_other_sides_snapshot_is_not_reported_as_corrupt_memory`.
