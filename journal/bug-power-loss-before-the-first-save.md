# A power loss during a new replica's first catch-up left the verdict `partial`

Found by an independent tester (a model) of storage.

**Symptom.** The tail of a replica that lost power before it had caught up, while a peer was down, was not bounded.

**Cause.** Such a replica does not know the ledger's format version, so its signer state has version 1, which bounded no tail.

**Fix.** A state file of version 1 bounds the tail if its process has saved no state: the state is unused, or its loss is the process's first record. No promise can then be missing from the trace.

**Cost.** None. The file keeps version 1. Still open: a vote in a ledger's first election can be saved with version 1, which bounds no tail until the replica's next save.

**Test.** `test_power_loss_before_the_first_catch_up_keeps_the_verdict`.
