# A resend paid twice if an expired attempt of its original had another `TxId`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A message got DT01, and settled when it was renewed with the same `MsgId` and UETR and a new `TxId`. An exact resend under a new UETR settled again, or got `NOOR` as a `DUPL`. The transaction had no `InstrId`.

**Cause.** `payments` has one row per reference, `MsgId` and `value_key`, so it kept only the first `TxId`. Another `TxId` makes a new payment.

**Fix.** Each further `TxId` gets a row whose `value_key` is its negated `transaction_id_key`. The rule for an equal `TxId` with other values finds it, and the comparison with the entry then gives the replay.
Overwriting the row would have lost the first `TxId`, and a wider index would have changed the schema.

**Cost.** One more query per repeated record. A resend with the `TxId` of an expired attempt can get AM05 instead of a replay.
The row is not added for the attempts that a state directory recorded before this fix, until their message is sent again.

**Test.** `test_resend_finds_an_original_that_was_renewed_with_another_transaction_id` in `tests/integration/test_resend_of_changed_attempt.py`.
