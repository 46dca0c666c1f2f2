# A resend with a new date paid twice beside another payment with equal values

**Found by** two independent testers (models), one of them with a generator of message sequences.

**How it showed.** Without any fault: M paid A. A later message had A with a new UETR and date, and B, another payment with A's values and first date. B got AM05, and A settled again.

**Cause.** The rules that ignore an identifier but compare the date precede those that compare the identifier but ignore the date. So B claimed the original, and A found no unclaimed one.

**Fix.** Three last rules match a transaction with a record of its values and identifiers that a transaction with other identifiers has claimed. They apply in every scope, and can only refuse.
Reordering the rules would have changed the pairs of messages that were answered correctly, and was not tried.

**Cost.** B still gets AM05, as it does alone. If the original has no entry, A gets AM05 too, although alone it would settle under the original's reference. The original can still be repeated.

**Test.** `test_equal_payment_does_not_hide_the_original_of_a_redated_resend` in `tests/integration/test_resend_beside_refused_transaction.py`.
The tester's generator ran 1,094 equal sequences on the builds before and after this fix and those for the [date under the original's `MsgId`](bug-resend-date-under-original-message-id.md) and the [status after DT01](bug-status-after-expired-doubtful-resend.md).
Its findings of a double payment fell from 154 to 138. In all that remain, one message repeats a payment twice, which is a known issue.
One sequence is new among them: an extra record, which a resend that is now refused used to leave, had absorbed the second of two equal resends.
