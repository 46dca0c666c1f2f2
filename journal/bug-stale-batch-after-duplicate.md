# A duplicate let a dropped batch execute after its successors

**Found by** an independent tester (a model) of the [final check](final-check.md).

**How it showed.** The leader dropped a batch, because one of its references had been used after its `lookup_index`. A later batch got AM05 for the same reference. The dropped batch then executed, behind the later one.

**Cause.** `is_lookup_stale` compared the transfer's `created_at` with that of the reference's record, which a duplicate raises. So a stale lookup became current again. If that happened before the origin had
noticed the drop, the origin sent the batch again, and the leader accepted it.

**Fix.** The ledger keeps the initial `created_at` of each record that a duplicate has extended, and `is_lookup_stale` compares with that. These times are in memory only, until the snapshot that covers the record, which makes
every earlier lookup stale. Replay restores them. Execution does not read them, so no result or format changes.

| Design that was not built | Why |
|---|---|
| The origin refuses such a batch instead of sending it again | A copy that is already queued at the leader or held by a peer would still execute |
| Every use after `lookup_index` makes the batch stale | Concurrent attempts that get a receipt at once would be dropped with their whole batch |

**Cost.** One map entry per extended record. A batch that got AM05 in the same frame as the original has a stale lookup afterwards, so a retry with that `lookup_index` gets `is_lookup_stale`, as it does after a snapshot.
That error is retryable, and the retry gets its receipt with a new `lookup_index`. An exception for such transfers would again let a stale lookup become current.

**What remains.** The fix applies [only from format version 3 on](bug-stale-batch-during-upgrade.md).

**Test.** `test_stale_batch_is_refused_after_a_duplicate_extends_the_retention` in `tests/integration/test_stale_lookups.py`.
