# A rerun gave a transfer the saved receipt of another

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The rerun of a file with a resend reported an unpaid transfer as `ACSC`, with exit status 0. A resumed run of such a file saved no further receipt.

**Cause.** The journal's next receipt went to the first instruction with its reference. A resend's receipt has its original's reference, so it stayed at the head, and
only an exhausted journal was appended to.

**Fix.** A saved receipt answers an instruction only if every field is equal; otherwise the ledger does. Each run writes all its receipts to a new journal, which replaces the
saved one once it covers as many instructions. Appending the missing receipts instead would have needed their positions, which the format lacks.

**Cost.** A rerun rewrites the journal, and asks the ledger again for each resend.

**Tests.** `test_rerun_gives_no_transfer_the_receipt_of_another` and `test_resumed_run_completes_a_journal_that_has_the_receipt_of_a_resend`.
