# Reference lists exhausted the replicas' memory

**Found by** a tester (a model). 2,000 valid `lemark-message/listed/` entries of one member added 1.5 GB to every replica, and caused elections.

**Cause.** Each line of a list costs a hash and a permanent key, up to 30,000 per entry. Admission counted bytes, and the snapshot interval counted entries and compressed bytes.

**Fix.** An origin refuses a batch with over 16,384 lines, which is the most that `reconcile` has ever sent at once, and admits 16,384 lines a second per member.
Four new keys count as one entry toward the next snapshot, which also bounds the keys of markers. Execution is unchanged.

Refusing lists on a ledger without a lost range would have left the bug open after each recovery.

**Test.** `tests/integration/test_reference_lists.py`.

**Cost.** `reconcile` takes at least a minute per million references that are no UUIDs. A dishonest origin is not bound by the rate.
