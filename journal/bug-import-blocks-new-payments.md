# The import stopped new payments

**Found by** a tester (a model), in a review of the [fixes of resends](bug-resends-pay-twice-in-130.md), before their release. Both refusals could be confirmed.

| AM05 for | Cause | Fix |
|---|---|---|
| The reissue of a rejected payment, after `import-payments` | Every import record counted as paid | The search copies the outcome of the original to its record |
| Every payment of one amount, after the import of an envelope with two messages | A payload that is not one transaction matched whatever found it, and every search finds one with an unknown `MsgId` | The search parses all its transactions, and compares an unflagged attempt with each |

**Rejected: comparing only the `MsgId`s.** An unflagged resend with a new `MsgId` and an old `TxId` would have paid twice.

**What remains.** A payload with an unknown `MsgId` still stops its whole amount if it has a flag, or a transaction that cannot be parsed.

**Tests.** The two `test_imported_*` tests of `upgrade/test_import_gaps.py`.

**Cost.** A search parses such a payload twice, and keeps the keys of its transactions. No format changes. The speed was not measured.
