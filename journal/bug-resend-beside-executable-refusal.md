# A resend paid twice beside a refused resend with another date

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Without any fault: A settled. B, its flagged resend with a new UETR and another `IntrBkSttlmDt`, got AM05. A later flagged message had B, and A under a new UETR. A settled again.

**Cause.** The [earlier fix](bug-resend-beside-refused-transaction.md) deferred only the claims of doubtful bindings that may not execute. B identifies exactly one original, so its binding may execute, although A had settled.
B claimed A's reference before the rules ran, which then skipped A.

**Fix.** Every stored doubtful binding claims after all rules. Before unused references are compared with settled payments, those whose claim is certain to fail are marked as shared.

**Attempts that failed.** Each paid twice in a sequence that had paid once, because a transaction that is never sent claimed the settled payment that would have refused its sibling.

| Attempt | Test that shows it |
|---|---|
| Only deferring the claims | `test_refused_resend_does_not_hide_a_settled_reissue_from_its_expired_original` |
| Marking those that conflict with an existing claim, but not with another deferred one | `test_one_doubtful_resend_does_not_hide_a_settled_reissue_from_another` |

**Cost.** If A had no entry and B has settled in its place, that later message gives the `ACSC` to A's resend, and AM05 to B. A new payment that resembles A is answered beside B as it is without B.

**Tests.** In `tests/integration/test_resend_beside_refused_transaction.py`, the seven cases of `test_resend_beside_a_refused_resend_with_another_date_pays_once`,
`test_recorded_resend_beside_a_refused_resend_pays_once` and `test_two_resends_of_an_expired_original_pay_once` fail without the fix.
