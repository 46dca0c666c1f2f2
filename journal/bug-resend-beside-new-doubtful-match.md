# A settled resend got AM05 beside a transaction that resembled its original

**Found by** an independent tester (a model) of an [earlier fix](bug-resend-beside-executable-refusal.md).

**How it showed.** Without any fault: A got DT01. B, its flagged resend with a new UETR and date, settled. A later message had B, and C with equal values and another `InstrId`.
Both got AM05, so the documented reissue paid B again. If B had expired instead, it got AM05 and could settle later.

**Cause.** That fix deferred B's claim past every rule. C's doubtful match claimed A's reference, and B was refused as shared, without a lookup.

**Fix.** A stored binding that may execute yields only to a certain match. The claim of a new doubtful match goes to B. C is refused, and its binding may never execute.

**Rejected.** Applying B's claim before the first doubtful rule. C would be paid as new, although it can be a further resend and gets AM05 when it is sent alone.

**Remains.** Beside A or an exact resend of A, that transaction gets the `ACSC`, and B gets AM05: `tests/known_issues/test_two_resends_in_one_message.py`.

**Test.** The four cases of `test_recorded_resend_keeps_its_original_beside_a_doubtful_match` in `tests/integration/test_resend_beside_refused_transaction.py` fail without the fix.
