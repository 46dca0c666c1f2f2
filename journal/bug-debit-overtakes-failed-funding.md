# Later transfers of a file passed one that had failed

**Found by** a tester (a model).

**How it showed.** After an outage of 29 s, or a token failure of one second, thousands of later rows executed without their funding, and got AM04 for good.

**Cause.** A failed batch left the signed stream, and its successors were signed again as the stream's first. Callers learned of the failure only after later batches had left.

**Fix.** The transfers of a file, array or list share a `TransferChain`. The submitter records a failure there, and removes the chain's later transfers before any signature.
An attempt that is already signed follows the failed one, so it executes only after that one has. No replica needs a change.
Failing everything behind a failed batch would be simpler, but under overload one dropped batch would then fail the whole queue of unrelated callers.

**Cost.** After a failure, the rest of the chain waits for the rerun. A postdated transfer, and one that needs a search, can still be passed.

**Tests.** `TransferOrderTest`, and `tests/integration/test_funding_chains.py`.
