# A run that spanned a disaster recovery reported revoked transfers as settled

**Found by** an independent tester (a model) of the clients.

**How it showed.** `lemark submit` with a long timeout waited through a recovery, and exited with 0, although thousands of its transfers were revoked. Separately,
`receipt verify` of a results directory failed for good if a run had failed between the disaster and the recovery.

**Cause.** Revoked receipts were withdrawn once, before sending, and not from `previous/receipts`.

**Fix.** If the client has adopted a recovery during the run, the run starts over before it publishes a report. The gateway answers such a request with 503; no test covers that.
Revoked receipts are removed from both directories.

**Cost.** One more pass over the file after a recovery.

**Tests.** `test_run_that_waits_through_a_recovery_sends_the_revoked_transfers_again` and `test_results_verify_after_a_failed_run_and_a_recovery`.
