# The gateway returned revoked receipts, and those of other payments, across a disaster recovery

**Found by** a tester (a model).

**How it showed.** A status request for a resend got the settled receipt of an unrelated payment. A submission got a revoked receipt after a second recovery had replaced the first.

**Cause.** The status of a resend takes several reads, and a recovery reuses indexes. Submissions and statement exports compared the number of recoveries, which a replacement leaves equal.

**Fix.** All three compare the last recovery's salt, and fail with `unavailable` if it has changed.

**Cost.** None.

**Tests.** `tests/integration/test_gateway_across_recovery.py`.
