# An outdated duplicate window took batches out of the signed stream

**Found by** a tester (a model).

**How it showed.** After governors had lengthened the window, a new client's debit overtook its fundings. The tester showed it in Python, and the C++ library had the same test.

**Cause.** A batch that looked expired or postdated, by the host's clock and cached window, was sent without a position, on the assumption that it creates no entry.

**Fix.** A batch leaves the stream as expired only if the ledger time of the client's latest own entry proves it, and as postdated only after a refusal.
A first version asked a replica for its ledger time, which `GetReplicaStatus` does not send, and which one bad replica could have falsified.

**Cost.** The successors of a postdated batch are signed again, which takes a round trip. Until a client's first entry under the present configuration,
an expired batch goes to a second replica too, and holds up its successors while its archive is unreachable.

**Tests.** `ExpiryHorizonTest`.
