# Shared balance reads did not resume, and forgot an index

**Found by** an independent tester (a model) of the fix that lets concurrent reads of an account share one confirmation. Both were its regressions, in the C++ library.

| Symptom | Cause | Fix |
|---|---|---|
| After an outage, all reads of one account failed for as long as callers kept coming | Each shared read had the deadline of its oldest call, about 100 ms away | A read gets at least half a timeout, if any of its calls has that long |
| A `min_commit_index` that a disaster recovery had revoked got a balance | The merge drops an index that the client has seen committed | A call whose index exceeds the answer's is sent again alone |

**Cost.** After an outage, a call can fail up to half a timeout late.

**Tests.** tests/integration/test_shared_balance_reads.py. Both fail without the fixes.
