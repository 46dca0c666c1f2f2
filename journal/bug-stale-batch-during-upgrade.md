# An upgraded leader dropped a batch that its origin found current

**Found by** an independent tester (a model) of the [fix for stale batches](bug-stale-batch-after-duplicate.md), which had caused it.

**How it showed.** Only the leader was upgraded from format version 2. A stream sent a batch whose reference had been used and then extended by a duplicate, both after its `lookup_index`.
The next batch committed at once. After 8 s the leader was replaced, and the first batch committed behind the second.

**Cause.** The leader judged the lookup by the reference's initial `created_at`, and dropped the batch without a message. The origin and its peer judged it by the extended one, so they complained, and the next leader executed it.

**Fix.** Only frames of format version 3 record the initial time. No earlier release runs then, so the origin and the leader always apply one rule to one log.

**Cost.** Until version 3 is active, the earlier bug remains, as a [known issue](../README.md#known-issues). It needs the duplicate within a heartbeat interval after the drop.

**Tests.** `test_upgraded_leader_accepts_a_lookup_that_an_earlier_origin_finds_current` in `tests/integration/test_stale_lookups.py`. The open case is `tests/known_issues/test_stale_batch_during_upgrade.py`.
