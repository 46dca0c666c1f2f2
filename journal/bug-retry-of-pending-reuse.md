# The retry of a pending reuse paid again in an earlier spelling

**Found by** a model that read the [fix for a status during a reuse](bug-status-during-reuse.md). A developer (a model) reproduced it with both libraries.

**How it showed.** A client reused a reference with a trailing space, after the duplicate window. While that transfer was uncommitted, a library retried it. Both settled if the latest committed use had another spelling.

| Cause | Fix |
|---|---|
| The read of one spelling returns its latest committed use, which hid its pending reuse. `StatusReads` then selected the other spelling, and the library sent that without a check | That read also tells `StatusReads` the index of the reuse. The query waits for its commit, unless it selects that spelling anyway |
| A first attempt in an unnormalised spelling lost its check if the lookup found an expired use in the normalised one. The lookup misses a pending transfer whose padding the member has never used | Both libraries disregard an expired use in any spelling at a first attempt, so the origin and the leader check it |

No attempt failed.

**Cost.** Such a lookup waits for one commit, or gets `unavailable`.

**A remaining lead.** After a refused first attempt, the second has no condition. It relies on one of the replicas of its lookup having the pending entry that caused the refusal.
With seven replicas and slow disks, 120 retries paid nothing twice, and neither did 80 with delayed links to five followers.
A `lookup_index` on the second attempt would remove that dependence, but both libraries take it to mean that the reference must be unused at any age.

**Test.** `test_retry_of_a_pending_reuse_pays_once` in `tests/upgrade/test_spellings.py`.

## Still open: concurrent calls that reuse a padded reference

**Found by** an independent tester (a model) of this fix, with both libraries. The code before the fix pays twice too.

**How it shows.** A raw client or release 1.0.0 has stored `"rent "`. The ledger is idle while that use leaves the duplicate window, so it has expired by the client's clock, but not by ledger time.
Concurrent calls then send `"rent "` with one new `created_at`. It settles as `"rent"`, and again as `"rent "`.

**Cause.** One call's first attempt, `"rent"`, is refused because of the old use. Another frame advances ledger time, so the other call's first attempt passes.
The refused call then sends the stored spelling without a condition.

A developer (a model) tried two changes in the Python library. Each passed the test below, and each caused a worse bug.

| Attempt | Result |
|---|---|
| The second attempt also disregards an expired use, and sends the normalised spelling | With a window of 6 s and a client's clock 4 s ahead, a repetition with a new `created_at` after 2.5 s settled. The unchanged library gets a rejection. `test_spellings.py` passed all the same |
| The attempt in the stored spelling has a `lookup_index` | That condition requires a reference that is unused at any age. So a single reuse on an idle ledger timed out |

**Not tried.** The ledger could refuse a padded transfer if its normalised spelling was used after the lookup. `Ledger::is_lookup_stale` does not check that spelling, so this changes the protocol.
Or the client could first send the stored spelling with a `created_at` that cannot settle, and repeat the checked first attempt once that has expired.
That adds a submission to both libraries, and no time was left to review it.

**Test.** `tests/integration/test_concurrent_reuse_of_spelling.py`. [Format version 4](client-streams.md) removed the lookup, and with it this case.
