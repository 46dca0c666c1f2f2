# Python returned another payment's payload for a revoked receipt

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** After a disaster recovery had reused the indexes, `get_payload` of a receipt from before it returned the verified payload of a new payment.

**Cause.** It compared only the index of the entry that it had read with the caller's receipt.

**Fix.** It compares the leaves, and raises `VerificationError` if they differ. That costs nothing. The camt.053 export also read payloads by index, and checks their digests too; no test covers that.

**Test.** `test_payload_of_a_revoked_receipt_is_not_that_of_its_successor`.
