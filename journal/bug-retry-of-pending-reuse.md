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

**Test.** `test_retry_of_a_pending_reuse_pays_once` in `tests/integration/test_spellings.py`.
