# A refill made uploads fall behind

**Found by** an independent tester (a model) of the [refill](bug-refill-stalls.md), whose full verification had caused it.

**Symptom.** After an upgrade or an `adopt-archive`, at half the archives' bandwidth, 52 of 80 new segments stayed on the local disk, against at most 8 without a refill.

**Cause.** Each step uploaded one segment, and then read four segments from each target.

**Fix.** A step in which an archiver has progressed defers the refill, at most 64 times in a row.

**Cost.** A refill gets little more than the bandwidth that uploads leave.

**Test.** `ArchiveChangeTest.UploadsPrecedeTheRefill`.
