# The Python client resent its batches in any order

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a pause of the client's origin, a debit executed before the funding that was submitted before it, and got a final AM04.

**Cause.** A batch gave up its turn once it had joined a stream. When that stream failed, up to four threads raced to resend, and a new batch could pass them.

**Fix.** `ResendOrder` holds a batch until each earlier one has a response on a stream that has not failed, or is on the stream that the batch joins. A refused batch holds none back, as before, so a postdated transfer delays no other.
The tester's script then had no inversion in 120 trials; before, it had a rejected debit within 19.

**Cost.** After a failover, up to three batches can each wait one round trip for their predecessor. Not timed.

**Test.** `tests/integration/test_python_resend_order.py`. Without the fix it failed in 2 of 3 runs.
