# A resend paid twice beside a transaction that had got AM05

**Found by** an independent tester (a model) of the changes to payments.

**How it showed.** Without any fault: A settled, and B got AM05 as its possible duplicate. A later message had B, and A under a new UETR. A settled again.

**Cause.** B's stored, doubtful binding claimed A's reference before the rules ran. The rules skip claimed references, so A's resend became a new payment.

**Fix.** A stored binding that is doubtful and may not execute claims its reference after all rules, and is shared if that claim fails. No other fix was tried.

**Cost.** A new payment that resembles A can now get AM05 beside B, as it does without B.

**Test.** `tests/integration/test_resend_beside_refused_transaction.py`. Its three cases fail without the fix.
