# One postdated transfer stopped a Python client

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a transfer that was dated an hour ahead, every other payment waited for the whole timeout.

**Cause.** The client keeps the order of batches across retries, and the ledger refused that batch at each attempt.

**Fix.** A transfer or list that stays in the future for the whole timeout goes to a second submitter. A list stays together, so no debit
in it overtakes its funding. A transfer that becomes valid within the timeout keeps its position, and later ones wait for it.

**Cost.** One reading of the clock per call.

**Test.** `test_postdated_transfer_delays_no_other` in `tests/integration/test_python_client_progress.py`.

**A regression of this fix**, found by an independent tester (a model) of the change. `Client(timeout=math.inf)` raised `OverflowError`, since the timeout became a `timedelta`.
With 1e12, each submission raised it. The interval is capped at 1e9 s. Test: `test_client_with_an_unlimited_timeout_pays`.
