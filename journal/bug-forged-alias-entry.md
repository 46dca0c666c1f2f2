# A payer made another party's lookup report an unpaid reference as settled

**Found by** an independent tester (a model) of the banks' interfaces.

**How it showed.** A member signed a transfer of the amount 0 whose payload was that of an alias entry, and named another payment.
For the creditor and the auditor, `lemark status`, `receipt get` and `evidence export` of that reference then gave the other payment's receipt.

**Cause.** The lookup followed any alias entry. Its content is only the claim of the member that has signed it.

**Fix.** Only that member's own queries follow it. Other parties get the entry itself, as they do from the client libraries.

**Cost.** A creditor cannot look up a payment by the UETR of a resend. Its feed has the payment under the original's.

**Test.** `test_other_parties_do_not_follow_an_alias_entry` in `tests/integration/test_resends_beyond_markers.py`.
