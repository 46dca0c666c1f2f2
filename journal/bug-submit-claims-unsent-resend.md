# `submit` claimed to have resent another file's revoked transfer

**Found by** an independent tester (a model) of the answers after a recovery.

**How it showed.** With one output directory for several files, a run printed "sent again" for a revoked transfer of another file, and truncated that file's journal. It treated another ledger's journal as revoked too.

**Cause.** The search for a file's journal under an earlier key withdrew and counted the revoked receipts of every journal.

**Fix.** Only references that the file has are counted. A journal with any other revoked transfer gets a warning and stays unchanged. One whose first certificate fails under a kept configuration is skipped.

**Test.** `test_file_claims_no_resend_for_other_journals_of_its_directory`.

**The same for a reused reference.** An independent tester (a model) of a bank's use sent other payments under the revoked references. The comparison covers the accounts, the amount and the currency too.
Test: `test_file_claims_no_resend_of_another_payment_with_its_reference`.
