# A repeated call got a stale open answer, or lost its position

**Found by** a tester (a model).

**How it showed.** A retry that began after a cancellation was answered `queued`. After an outage, a debit executed before the repeated funding that preceded it, and a repeated call took twice its timeout.

**Cause.** `TransferMerger` gave every waiting call the first call's answer. If the first call failed, it appended the repetition to the queue, behind later transfers with later deadlines.

**Fix.** An open answer reaches only the calls that began before its request. A request that a repetition still waits for does not time out: only the first call does, and the batch keeps its position.
Calls join only if their content and condition are equal. A chained call never joins, since an earlier request's position can precede its predecessors.

**Cost.** A file or array that is posted again while it is in flight is sent again, and the ledger recognises the copies. Each unchained call hashes its payload once more.

**Tests.** `TransferMergerTest`, and `TransferOrderTest.RepeatedFundingKeepsItsPositionAfterTheFirstCallHasTimedOut`.
