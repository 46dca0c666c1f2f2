# A refill made uploads fall behind

**Found by** an independent tester (a model) of the [refill](bug-refill-stalls.md), whose full verification had caused it.

**Symptom.** After an upgrade or an `adopt-archive`, at half the archives' bandwidth, 52 of 80 new segments stayed on the local disk, against at most 8 without a refill.

**Cause.** Each step uploaded one segment, and then read four segments from each target.

**Fix.** A step in which an archiver has progressed defers the refill, at most 64 times in a row.

**What remains.** After an upgrade each step also reads old segments for tables, the filter and spellings, and the backlog still reached 20. Deferring the tables did not help.
Four uploads per step kept it at 17, but were undone: they shifted the schedule of `lagging_replica_adopts_only_a_certified_catalog`, which then failed. That scenario depends on a race:
if the snapshot arrives before the next announcement of the catalog, the replica backfills instead of adopting until then. Nothing is lost by that.

**Cost.** A refill gets little more than the bandwidth that uploads leave.

**Test.** `ArchiveChangeTest.UploadsPrecedeTheRefill`.
