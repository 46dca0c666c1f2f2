# Flagged messages stopped a gateway's payment files for minutes

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** After 15,000 payments of one amount to one bank, 32 flagged messages with that amount held every file thread. A new payment got 503 after 103 s.

**Cause.** Each search read the payload of every settled transfer with that amount and creditor, although the state directory had their records.

**Fix.** The search skips a recorded UETR, and looks up only the records that a rule can link to the resend.

**Remains.** Each flagged message reads the account's receipts again. One without a `TxId` looks up every record with its amount and identifiers, until they are known to have settled.

**Test.** `test_flagged_message_is_new_beside_any_number_of_recorded_payments_with_other_transaction_ids`.
