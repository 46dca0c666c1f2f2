# A command paid the former holder of a BIC

**Found by** a tester (a model).

**How it showed.** After a BIC had moved, `lemark transfer --payload-file` refused the correct creditor, and paid the former one.

**Cause.** It compared the payload with its cached configuration. The gateway's JSON route refreshed that only after a refusal.

**Fix.** Both read the latest configuration before they check a payment message, as files already did.

**Cost.** One linearizable read per request with a payment message. A change that commits between that read and the transfer is still missed.

**Tests.** `test_new_payment_is_checked_with_the_latest_bics`.
