# Reports named a payment by another identifier than its message

**Found by** a tester (a model), in two places.

**camt.053** had the ledger reference as `TxId`, and never the payload's `UETR`, unless the reference was a UETR. It assumed that
the reference comes from the message, which a library or a JSON request need not follow. The payload's identifiers now come first, and `AddtlTxInf` always has the ledger reference.

**A resend's receipt** was stored under the original's reference, which its sender may have lost. The file now has the resend's reference.
A journal holds only receipts, so `receipt extract` reads a `.resends` file beside it; a new record type would have made the journal unreadable for 1.3.0.
The new name had a consequence: revoked receipts were removed by name, which would miss these files. They are now selected by their content.

**Tests.** `test_statements.py` and `test_resend_receipts.py`.

**Cost.** Up to 89 bytes per camt.053 entry, before escaping. `receipt verify` of 1.3.0 does not know the `.resends` file in a results directory.
