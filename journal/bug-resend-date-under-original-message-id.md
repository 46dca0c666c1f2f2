# A resend under its expired original's `MsgId` left no record of its date

**Found by** an independent tester (a model) of an [earlier fix](bug-resend-beside-original-with-other-date.md).

**How it showed.** A got DT01 in M. B, its flagged resend with a new UETR and date, settled. A message with A and a copy of B paid again if B had the `MsgId` M, or if that message was M without a flag.

**Cause.** `payments` has one row per reference, `MsgId` and `value_key`, so under M it kept only A's date. And an unflagged message searches only its own `MsgId`.

**Fix.** After the rules, the matcher lists the other dates of each reference that the message has matched, from all its rows of `payments` and from its executable bindings.
An unmatched transaction with such a date and the same values and identifiers gets AM05. An unflagged message under a `MsgId` that lacks the reference is exempt, since that is the documented way to pay anew. The schema is unchanged.

**Cost.** One query per known transaction, in a message that also has a new one. A binding also counts as executable if its flagged resend got AM05 because the original had settled, so a copy of that resend now gets AM05 beside the original too.

**Test.** `test_expired_original_does_not_hide_its_settled_resend_under_its_message_id`, and the former expected failure `test_resends_with_two_dates_pay_once_after_both_dates_had_one_message_id`, in `tests/integration/test_resend_beside_refused_transaction.py`.
