# A resend was paired with an equal transaction of another creditor

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two expired transactions differed only in their UETRs and `InstdAgt`. A resend of the second settled under the first's reference, and a rerun of the message paid the second creditor again, and the first never.
A flagged resend of such a paid message got AM05 for both.

**Cause.** A `value_key` covers neither `InstdAgt` nor the creditor, and the rules for equal transactions took the first candidate.

**Fix.** Each rule that can give a replay first runs with the condition that the creditors are equal. The rules without it follow, since a branch's admission or a new route changes the creditor of a real resend.
Adding the creditor to `value_key` would have changed the keys in markers and state directories.

**Cost.** Four more queries per scope, for a flagged or known message with an unmatched transaction.

**Test.** `tests/integration/test_resend_with_several_creditors.py`.
