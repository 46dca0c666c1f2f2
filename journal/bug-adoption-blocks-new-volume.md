# Adopting a new bucket made a replica refuse its new volume

**Found by** an independent tester (a model) of the rule that [a new bucket needs an adoption](bug-wrong-storage-counted.md), which had exposed it.

**Symptom.** On a new ledger with a volume and a bucket, nothing was archived twice after the documented `adopt-archive`.

**Cause.** For a replica without markers, the command recorded every location as used before markers existed. An empty location then counts as an outage.

**Fix.** It does so only if the replica's catalog has archived segments, as the running replica does.

**Test.** `test_adoption_of_a_new_bucket_does_not_block_a_new_volume`.
