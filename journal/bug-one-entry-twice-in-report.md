# Two transactions of one message got `ACSC` with one entry

**Found by** an independent tester (a model).

**How it showed.** One host paid A, and another sent its flagged resend B. An unflagged message with A and B from the first host reported both as settled, with one `ClrSysRef`. No money moved twice.

**Cause.** An unflagged message read no marker of another `MsgId`, so the matcher lacked B's binding. The submitter then followed B's alias entry, without knowing the message's other transactions.

**Fix.** If two transactions of an unflagged message have equal values and identifiers, the file first reads the member's new markers, as a flagged one does.
Comparing the answers in the submitter was rejected: the order of the answers would decide which transaction gets AM05.

**Cost.** Two grouping queries per file with several transactions, and the markers' reads for a file with such a pair.

**Test.** `test_resend_from_another_host_does_not_share_the_entry_of_its_original` in `tests/integration/test_resend_beside_refused_transaction.py`.
