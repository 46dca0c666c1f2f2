# A rerun under a new key named no revoked transfer

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** After a disaster recovery and a key rotation, `lemark submit` paid the revoked rows again without a warning, and `receipt verify` failed on its results for good.

**Cause.** A journal's name depends on the member's key and the file's content, and the run read only the journal with its own name.

**Fix.** It withdraws the revoked receipts from every journal of the results directory, and keeps a copy of each that had any.

**Cost.** In a ledger that has had a recovery, each run reads all journals of its directory.

**Test.** `test_rerun_under_a_new_key_names_the_revoked_transfers`.
