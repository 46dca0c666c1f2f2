# Python returned another payment's payload for a revoked receipt

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** After a disaster recovery had reused the indexes, `get_payload` of a receipt from before it returned the verified payload of a new payment.

**Cause.** It compared only the index of the entry that it had read with the caller's receipt.

**Fix.** It compares the leaves, and raises `VerificationError` if they differ. That costs nothing.

`statement export` had the same mistake, as that tester then showed: across a recovery, it published revoked credits with the remittance text of later payments.
It checks each payload's digest, and fails before it publishes anything if it has adopted a recovery since it began to verify.

**Tests.** `test_payload_of_a_revoked_receipt_is_not_that_of_its_successor` and `test_export_across_a_recovery_publishes_nothing`.
