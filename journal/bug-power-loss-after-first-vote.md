# A power loss after a new ledger's first vote left the verdict `partial`

Found by the test that kills a start at each file operation.

**Cause.** The first election precedes the first frame, so its votes are saved in format version 1, without a backup of the trace. The next process could not show that the tail was bounded.

**Fix.** Until a replica's first co-signature, a save without a backup first syncs the trace. A start with such a state checks that the synced trace has reached its term and vote, and only then calls the tail bounded. So a state that an earlier release saved is judged correctly too.

**Cost.** One more sync in series for those votes. Co-signatures at format version 1, which lasts until every replica has run this release or 1.1.0, still leave an unbounded tail.

**Test.** `test_power_loss_between_the_first_vote_and_the_first_cosignature_keeps_the_verdict`.
