# One member's waiting reference checks added 1.1 GiB to a replica

**Found by** an independent tester (a model) of the [longer timeout of reference checks](bug-checks-without-barriers.md), which had caused it.

**How it showed.** A follower knew a leader but reached no majority. One member sent it 300 `CheckReferences` per second, each with 1,024 references. Its memory grew by 1,110 MiB, against 167 MiB with the earlier timeout.

**Cause.** Such a check takes about 275 KiB, and waited for its barrier for 38 s instead of 2 s. Only the limit of 4,096 calls bounded their number.

**Fix.** A check gets the long timeout only while fewer than 65,536 references of its member have it, which take about 18 MiB. Further checks wait for `read_timeout_ms`.

**Cost.** On slow links, a larger backlog is checked in several rounds.

**What remains.** By reading, a member that sends such a replica about 2,000 of these calls per second still reaches the limit of calls within `read_timeout_ms`, as it could before the longer timeout.
A call's weight follows its bytes, not its references.

**Test.** `tests/integration/test_held_checks.py`.
