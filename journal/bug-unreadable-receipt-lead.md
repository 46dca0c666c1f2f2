# One receipt seemed unreadable after the loss of one archive

**Found by** an independent tester (a model) of the archives, once in 29 runs.

**Symptom.** After all replicas were wiped in turn and one of two archives was lost, 1 of 100 receipts was unreadable on every replica.

**Cause.** The check, not the ledger. It repeated twice in about 15 runs, and the second time the errors were printed: the first raw call to each restarted replica failed at once with "Socket closed", on the connection from before its restart.
The check did not retry. A second round read all 100 receipts from each of the three replicas.

**Fix and test.** None is needed.
