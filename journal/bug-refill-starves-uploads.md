# A refill made uploads fall behind

**Found by** an independent tester (a model) of the [refill](bug-refill-stalls.md), whose full verification had caused it.

**Symptom.** After an upgrade or an `adopt-archive`, at half the archives' bandwidth, 52 of 80 new segments stayed on the local disk, against at most 8 without a refill.

**Cause.** Each step uploaded one segment, and then read four segments from each target.

**Fix.** A step in which an archiver has progressed defers the refill, at most 16 times in a row. That alone left a backlog of 20 to 34 segments after an upgrade, whose steps also read old segments
for tables, the filter and spellings. Deferring the tables did not help. So a step also uploads up to four segments.

**Cost.** A refill gets little more than the bandwidth that uploads leave.

**Test.** `ArchiveChangeTest.UploadsPrecedeTheRefill`.
