# A replica with several damaged snapshot pieces reloaded for each, and could die silently

**Found by** CI, in the `corrupt_data` fault of tests/fault/test_faults.py. r2 had three damaged pieces, and its log did not reach back to genesis.
It logged "fetching 0 pieces", "installed the snapshot" and "reloading from the disk", and then its process ended without another line.

**Causes.**

1. A fetch took every file with the right name for its piece. The replay that follows such a fetch cannot repair a run, so each damaged run cost a reload and another fetch. With every run truncated, a replica reloaded at least four times.
2. A reload waits until the process is 1 s old, and the other threads run meanwhile. An aborted replay left `LogStore` without an active file, and a read of that file's frames then dereferenced a null pointer.
3. A replay at a start ran in the constructor of `Replica`, so its exception destroyed the components, whose jobs (filter loads, indexing of history) were still running.

The silent end was not reproduced with a real process. Cause 2 fits its log: the replay was a deferred one, and nothing else that we found ends the process without a line. Causes 2 and 3 were found by reading.

**Fix.** A start without a usable snapshot marks every piece on disk as unverified, and a fetch hashes each such piece before it counts as present. An aborted replay makes the next start's snapshot unusable, so any damage costs at most one reload.
The check reads the snapshot once, on all workers. A start with a usable snapshot still verifies runs only on use, and repairs them while it runs.
A reader opens the file itself if there is no active one, and `Replica::load_ledger` is separate from the constructor, so nothing is destroyed before a reload.

**Tests.** The scenario `any_damaged_pieces_cost_at_most_one_reload` (40 random sets of flipped, truncated and removed pieces of every kind), tests/integration/test_damaged_snapshot_pieces.py, and `LogStoreTest.ReadsFramesAfterAnAbortedReplay`. Cause 3 has no deterministic test. The integration test passed once under each sanitizer, but is not among their regular tests.
