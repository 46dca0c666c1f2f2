# With the `MsgId` `NONREF`, a resend with a corrected creditor paid twice

**Found by** an independent tester (a model) of the clients.

**How it showed.** An unflagged resend had a placeholder `MsgId`, a new UETR, its original's `InstrId` and `EndToEndId`, and another creditor. It settled, although the manual says AM05.

**Cause.** For such a `MsgId`, the two rules that compare these identifiers without the creditor skipped every transaction, also one with real identifiers.

**Fix.** They apply to a transaction with an `InstrId` or an `EndToEndId`, as they do under any other `MsgId`.

**Cost.** A member that sends a placeholder `MsgId`, no `TxId` and constant other identifiers gets AM05 for the same amount to another creditor, as it already did for the same creditor.

**Test.** `test_placeholder_message_id_links_equal_identifiers_with_another_creditor` in `tests/integration/test_resend_of_changed_attempt.py`.
