# A local disk error counted as a lost archive object

**Found by** an independent tester (a model) of the [fix for lost segments](bug-lost-segment-stops-payments.md), by reading.

**How it showed.** After a recovery with one archive, a replica could not store a backfilled segment for 30 s. It adopted the catalog, and so never made the second copy of that history.

**Cause.** Every failure of an attempt was charged to its source, also one of the local log or segment store.

**Fix.** Those failures are `unavailable`, which counts as an outage.

**Test.** `test_failing_local_disk_does_not_end_the_backfill`.
