# An outdated duplicate window took batches out of the signed stream

**Found by** a tester (a model).

**How it showed.** After governors had lengthened the window, a new client's debit overtook its fundings. The tester showed it in Python, and the C++ library had the same test.

**Cause.** A batch that looked expired or postdated, by the host's clock and cached window, was sent without a position, on the assumption that it creates no entry.

**Fix.** A batch leaves the stream as expired only if the ledger time of the client's latest own entry proves it, and as postdated only after a refusal.
A first version asked a replica for its ledger time, which `GetReplicaStatus` does not send, and which one bad replica could have falsified.

**Cost.** The successors of a postdated batch are signed again, which takes a round trip. Until a client's first entry under the present configuration,
an expired batch goes to a second replica too, and can delay its successors until a probe.

**Tests.** `ExpiryHorizonTest`.

**Regression,** which a reviewer (a model) found. An old transfer without a final answer blocked the stream, which could then create no entry to prove its age. Repetitions extended that without limit.
After 250 ms, `ExpiryProbe` now asks the voters about an unused reference at that time, and two reports release the batch. The refusal that replaces `expired` after a jump of ledger time counts too,
also in Python. Both recognise it by its text, which `test_undecided_old_transfers.py` pins. A client whose own clock and window do not show the batch as old sends no probe.
