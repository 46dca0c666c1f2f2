# One member's waiting reference checks added 1.1 GiB to a replica

**Found by** an independent tester (a model) of the [longer timeout of reference checks](bug-checks-without-barriers.md), which had caused it.

**How it showed.** A follower knew a leader but reached no majority. One member sent it 300 `CheckReferences` per second, each with 1,024 references. Its memory grew by 1,110 MiB, against 167 MiB with the earlier timeout.

**Cause.** Such a check takes about 275 KiB, and waited for its barrier for 38 s instead of 2 s. Only the limit of 4,096 calls bounded their number.

**Fix.** A check gets the long timeout only while fewer than 65,536 references of its member have it, which take about 18 MiB. Further checks wait for `read_timeout_ms`.

**Cost.** On slow links, a larger backlog is checked in several rounds.

**The first fix was incomplete.** Another independent tester (a model) kept 4,000 such calls in progress, which added 1.1 GiB within `read_timeout_ms`, and 1.5 GiB if it cancelled them.
So a replica now refuses a check as overloaded while 262,144 references of its member wait for a barrier, about 70 MiB. Cancelled calls count until their barrier ends. A check that needs no new barrier is not limited.

**Tests.** `tests/integration/test_held_checks.py`, and the scenario `checks_that_wait_for_a_barrier_are_limited_per_member`.
