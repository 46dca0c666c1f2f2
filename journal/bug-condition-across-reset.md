# An attempt that is withheld across a reset of ledger time pays a UUID again

**Found by** the author of the signed conditions (a model), by reasoning, and then reproduced on a real process. It is open.

**How it shows.** The clocks of the replicas and of a member are ahead. The member signs a checked attempt, which a bad origin withholds. The clocks are corrected, governors reset ledger time, and the member's retry with a new `created_at` pays.
That retry leaves the window before the first attempt's `check_time` and `created_at` do, so the bad origin can then get the first attempt paid.

**Cause.** A condition names a time and no history. After a reset, ledger time passes the same values again.

**Why it is open.** Each fix changes format version 3 or the protocol.

| Attempt | Why it fails |
|---|---|
| Retain a checked reference until the time from which the ledger was reset | It changes the results of stored frames, and the digests of snapshots |
| Sign the number of resets | It changes the batch |
| The leader or the followers refuse a `check_time` that the reset has undone | A check that is made after the reset has the same value, once that time comes |
| The retry signs a later time | Execution refuses a `created_at` over 5 s ahead, and any `check_time` that is ahead |

A rotation of the member's key after the reset invalidates every withheld batch.

**Test.** `tests/known_issues/test_condition_across_reset.py`, an expected failure.
