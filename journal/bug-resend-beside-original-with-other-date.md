# An expired original hid its settled resend from that resend's copy

**Found by** an independent tester (a model) of an [earlier fix](bug-resend-beside-executable-refusal.md).

**How it showed.** Without any fault: A got DT01. B, its flagged resend with a new UETR and date, settled under A's reference. A later flagged message had A, and B under a new UETR. B settled again.

**Cause.** A claim covers a reference and a `value_key`, which lacks the dates. So A's claim also hid B's record.

**Fix.** A claim has its transaction's `date_key`, in a temporary table. After all rules, those that compare dates run again for the transactions that would be new, and skip only claims with an equal date.
A match gets AM05, and its binding may never execute. So this pass can only refuse a payment.

**Cost.** Up to ten more queries per new transaction, in a message that also has a known one.

**Remains.** `payments` has one row per reference, `MsgId` and `value_key`. If a resend of A is recorded under B's `MsgId` before B's entry is imported, no row has B's date, and the copy still pays.
A differential fuzzer found this, and a [later fix](bug-resend-date-under-original-message-id.md) reads the date from the bindings. Two equal resends in one message also pay twice, since nothing tells the second from an equal payment whose original never arrived.
`tests/known_issues/test_two_resends_in_one_message.py` shows that.

**Test.** The four cases of `test_expired_original_does_not_hide_its_settled_resend` in `tests/integration/test_resend_beside_refused_transaction.py` fail without the fix.
