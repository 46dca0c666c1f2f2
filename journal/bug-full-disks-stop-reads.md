# A frame that a majority had no space for stopped all reads

**Found by** an independent tester (a model), on real processes.

**How it showed.** With three of seven replicas down, a fourth one's disk filled slowly. The ledger took writes through that replica's reserve. Then no replica served a read, leaders changed every 6 s,
and no health text named the disk. The same happened with all seven running, when a fourth disk fell below half the reserve at once.

**Cause.** Below half of `min_available_disk_bytes`, a follower stores no frame with transfers. A frame that a majority refuses never commits, and every read barrier waits for it, since some voters have co-signed it.
The leader is meant to refuse writes earlier, at the whole reserve. But it counted a voter that was down as having space.

**Fix.** If a majority responds, the leader counts only the space of those that do. Nothing changes unless a responding voter reports a full disk. A replica below half the reserve names its disk in its health,
before its lag or the lack of a leader.

**Cost.** A bare majority refuses writes at one replica's reserve, instead of at half of it. If full voters are the first to reply to a new leader, it can refuse writes for an election timeout.

**Tests.** The scenarios `filling_disk_in_bare_majority_stops_no_read` and `replica_that_lags_for_full_disk_names_it_in_its_health`.

## Still open

[slow-is-not-dead](slow-is-not-dead.md#full-disks) has since fixed this.

A frame can be in flight when the last majority with space is lost: a disk falls from the reserve to below half of it within a heartbeat, or a replica fails while others are below half. Reads then fail until space is freed,
or until a replica without that frame wins an election and discards it. No data is lost. tests/known_issues/test_suddenly_full_majority.py shows it.

No fix was built. Letting a follower store such a frame down to a lower limit would only move the threshold, and a disk that is entirely full cannot store it. A barrier must not ignore the frame, which may have a certificate
for all that the reader knows. A fix needs preallocated space, or an election that prefers a log without the frame.
