# A reference's status returned from `committed` to `pending`

**Found by** an independent tester (a model) of the [final check](final-check.md).

**How it showed.** A reference was stored with a trailing space, and reused without it after the duplicate window. Until the reuse had committed, a query with `any_spelling` got `pending`.

**Cause.** `StatusReads` ranked a pending use in one spelling above a committed use in another.

**Fix.** In that case, the replica repeats the query once, after the pending entry's index has committed. If that times out, or another reuse is pending by then, it answers `unavailable`.

Ranking the committed use first was not built. A client whose retry was refused because of the pending transfer sends it again in the spelling of the receipt that its lookup finds, so it would pay a second time.

**Cost.** Such a query waits for one commit and its further barriers.

**Test.** `test_status_stays_committed_during_a_reuse_in_another_spelling` in `tests/upgrade/test_spellings.py`.
