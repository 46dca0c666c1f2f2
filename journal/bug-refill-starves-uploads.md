# A refill made uploads fall behind

**Found by** an independent tester (a model) of the [refill](bug-refill-stalls.md), whose full verification had caused it.

**Symptom.** After an upgrade or an `adopt-archive`, at half the archives' bandwidth, 52 of 80 new segments stayed on the local disk, against at most 8 without a refill.

**Cause.** Each step uploaded one segment, and then read four segments from each target.

**Fix.** A step in which an archiver has progressed defers the refill, at most 64 times in a row.

After an upgrade each step also reads old segments for tables, the filter and spellings, and one upload per step still fell behind. While a refill is pending, as after an upgrade, a step that has indexed anything now uploads up to 8 segments. With the tester's load and the limit in force from the upgrade on, at most 19 segments were local within 48 s, against 33 before, in one run each. The backlog ends with the scan: in a run of 144 s it was 8, 13, 11 and 5 segments at intervals of 12 s, and then at most 2.

**Attempts that failed.** Deferring the tables did not help, nor did more uploads only during the scan of spellings (45). With a limit of 4 it reached 29. Several uploads at all times delayed the tables and the certification by over a minute on slow archives. Four uploads in every step were undone at first, because they exposed a race in the scenario `lagging_replica_adopts_only_a_certified_catalog`.

**Cost.** A refill gets little more than the bandwidth that uploads leave, and so does the scan. During a refill, a reference table or a catalog waits for up to 8 uploads instead of one.

**Tests.** `ArchiveChangeTest.UploadsPrecedeTheRefill` and `StepThatIndexesSegmentsAlsoUploadsTheBacklog`, which fails without the second change.
