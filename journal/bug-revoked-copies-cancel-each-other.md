# After a recovery, two flagged copies cancelled each other

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** Two hosts had recorded one flagged payment under two `MsgId`s, and one had paid it. After a recovery revoked both, each rerun got AM05, and nobody was paid.

**Cause.** A recovery set every marker's index to 0, which counted as earlier than any other.

**Fix.** A transaction yields only to a marker that is on the ledger, and a recovery clears only the indexes that it can have revoked.

**Test.** `test_rerun_pays_each_revoked_payment_that_two_hosts_had_recorded`.
