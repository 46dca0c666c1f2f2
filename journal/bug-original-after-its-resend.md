# An original paid again after its flagged resend

**Found by** the author of the markers.

**How it showed.** A disaster recovery revoked a payment. Its flagged resend, under a new UETR and `MsgId` from another host, found no original and paid. The rerun of the original file paid too.
Without a recovery, so did any original that its flagged resend had overtaken.

**Cause.** Only flagged transactions were compared with other `MsgId`s.

**Fix.** A settled payment that only flagged messages have is an *earlier resend*. An unflagged transaction with its `TxId`, values and dates is its replay.
One that was recorded before a recovery is compared by all rules with the earlier resends that follow that recovery, and gets AM05 in doubt.

**Rejected.** Comparing every unflagged transaction by all rules: a second payment with the same `EndToEndId` would be refused, also under a new UETR and `MsgId`, which is the way out of an AM05.

**Cost.** One index probe per transaction with a `TxId`. A rerun after a recovery reads the markers since then.

**Tests.** `test_revoked_payment_that_another_host_has_resent_pays_once` and `test_original_that_follows_its_flagged_resend_is_a_replay`.

**Bugs of the first fix.** An independent tester (a model) found two originals that still paid. One had the `TxId` of its resend and another date or text: it gets AM05, once per `TxId`, so that a new `MsgId` pays it.
The other was revoked, and in a state directory of 449eaa9: every record of that schema counts as revocable.
Tests: `test_original_that_follows_its_changed_resend_pays_only_as_a_new_payment` and `test_revoked_original_of_the_release_does_not_pay_beside_its_resend`.
A third followed its resend in one file, where the resend had not settled yet. An equal original is sent under an earlier resend's unused reference, and a changed one in its file gets AM05:
`test_original_that_follows_its_flagged_resend_in_one_file_pays_once`.

**Bugs of that fix,** from another tester (a model). A host that held an expired resend gave up the original's reference for the resend's unused one, while another host paid the same file under the first.
So an unused reference counts only within the file that sends it: `test_file_on_two_hosts_pays_once_although_one_has_an_unused_resend`. Two new payments of one file were both taken for one resend's original,
so a resend has one: `test_flagged_resend_has_one_original_in_a_file`. And the flagged search skipped every recorded UUID, although a record can describe another payment than its entry. It compares their payloads:
`test_flagged_resend_finds_a_corrected_payment_under_a_recorded_uetr`.
A resend that got DT01 for its `XpryDtTm` lacked its alias entry: `test_uetr_of_a_resend_with_an_early_expiry_does_not_pay`. All four tests fail without their fixes.

A further tester (a model) found three more, which [bug-two-unused-references](bug-two-unused-references.md) describes.
A `DUPL` copy, which is never sent, refuses nothing: `test_copy_of_an_expired_resend_does_not_refuse_its_original`.

## The flagged rerun that gets AM05 is no bug

The ledger's input is: message `M` with the UETR X, interrupted before its payment; an unflagged `N` with a new UETR and the same identifiers, amount and creditor, which settles; `M` again, flagged.
Two histories give exactly these bytes. In one, `N` is a second payment, and `M` is owed. In the other, the sender has issued the interrupted payment again as `N`, and its queue then redelivers `M`, which must not pay.
No rule can answer both rightly, and doubt never pays. 449eaa9 paid in both. The seeded test generates the second history, and
`test_flagged_resend_does_not_get_the_status_of_an_equal_payment` has these inputs and requires AM05.

So the expected failure in `test_refusal_of_flagged_rerun.py` could never pass. It asserts the refusal instead, and that a new UETR and `MsgId` pay exactly once more.
