# After a disaster recovery, a replaced archive stayed incomplete

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A recovery replaced a lost archive by an empty bucket. After a short outage of that bucket, old history kept one copy, while `history_unarchived_segments` was 0.

**Cause.** A new replica registered the archive while its catalog was empty, so it requested no refill. It then adopted the certified catalog, whose segments had been verified in the lost archive.

**Fix.** A replica that a recovery has added requests a refill of each archive that it registers. Other new replicas do not, since the replicas that they join have their own passes.

**Cost.** One pass per archive and replica after each recovery: about 20 small requests per segment.

**Test.** `test_disaster_recovery_fills_an_incomplete_archive`.
