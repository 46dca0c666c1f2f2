# After a disaster recovery, a replaced archive stayed incomplete

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A recovery replaced a lost archive by an empty bucket. After a short outage of that bucket, old history kept one copy, while `history_unarchived_segments` was 0.

**Cause.** A new replica registered the archive while its catalog was empty, so it requested no refill. It then adopted the certified catalog, whose segments had been verified in the lost archive.

**Fix.** A replica that a recovery has added requests a refill of each archive that it registers. Other new replicas do not, since the replicas that they join have their own passes.

Without the outage, the same tester saw payments wait for a backfill of the whole history, because an adoption refused a reachable archive that lacked the catalog's end.
One copy suffices while the replica has a refill of the other archive pending. With only one configured archive a replica still backfills, which makes its disk the second copy.

**Cost.** Each replica reads each archive once after a recovery.

**Tests.** `test_disaster_recovery_fills_an_incomplete_archive` and `SharedCatalogTest.AdoptionDoesNotWaitForTheRefillOfAReplacedArchive`.
