# The UETR of a resend paid again from another host

**Found by** the author of the markers, and by an independent tester (a model) of them for a database in memory.

**How it showed.** A resend under a new UETR got its original's `ACSC`. The same UETR then paid as a JSON transfer, as a CSV row, through a client library
or under a new `MsgId`, wherever the state directory had not read that marker: on another host, or after a full or damaged disk. Its status there was `unknown`.

**Cause.** Markers are found by `MsgId`. The ledger had nothing under the UETR.

**Fix.** Before a resend is answered with its original's receipt, AM05 or DT01, an alias entry uses up its reference (`alias_entry.h`). The ledger then refuses it to every client, at any age.
The payload holds the binding, so `lemark` and the gateway report the original on any host. The entry's outcome equals the answer, because the client libraries report the entry itself.

**Rejected.**

- A second marker per UETR, which every transfer with a UUID looks up: one more round trip for each, and the libraries and earlier releases would not.
- One kind of entry, written with the marker: the libraries would report a settled payment as rejected, or an unpaid one as settled.

**Cost.** One entry and one commit per resend under another reference, and one payload read per status query of it. New payments cost nothing.
If an expired resend later settles under its original's reference, the client libraries still report the rejected entry under its own, where they reported `unknown` or `expired`.

**Bugs of the first fix.** An independent tester (a model) found that a resend of a rejected original had no alias entry, and that a status query with an old `created_at` missed the entry, and said `expired`.
Tests: `test_uetr_of_a_resend_of_a_rejected_payment_does_not_pay` and `test_status_with_the_time_of_an_old_resend_is_that_of_its_original`.

**Remains.** A resend whose run was interrupted has no outcome to record, and so no alias entry.
`tests/known_issues/test_uetr_of_unanswered_resend.py` shows it. There are two cases.

- The resend has not paid. Its UETR is then a second reference of the payment. No fix can cover every such run, since one that is killed before its first entry leaves the ledger as if it had never started.
- The resend has paid under its original's unused reference. A message with its UETR is then a replay on every host and under any `MsgId`: the search reads the markers of each entry whose payload has another UETR than its reference
  (`test_uetr_of_a_resend_that_has_paid_without_an_alias_entry_is_a_replay`, which paid twice before). JSON, CSV and the libraries search nothing, so there the UETR still pays.
  Only an alias entry before the payment would stop that. It was not built: no entry can depend on another's outcome, so the libraries would report the UETR of every such resend as rejected although it has settled, without any fault.

**Tests.** `test_uetr_of_a_resend_does_not_pay_as_a_transfer_from_another_host`, `test_uetr_of_an_answered_resend_has_that_answer_on_every_host`,
`test_uetr_of_an_expired_resend_and_its_original_pay_once`, `test_uetr_that_was_bound_only_in_memory_does_not_pay` in `tests/integration/test_resends_beyond_markers.py`, and the seeded
`test_each_payment_settles_once_across_interfaces_and_a_reset_of_time`.
