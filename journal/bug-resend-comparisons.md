# Flagged resends got a sibling's receipt, or were refused

**Found by** an independent tester (a model) of the markers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unsent transaction that 449eaa9 had recorded got the receipt of an equal one of its message | Records of the former schema have no origin | Two references of one message and run of that schema are two payments | `test_flagged_resend_does_not_get_the_receipt_of_a_sibling` |
| The same, if another host had recorded its UETR under another `MsgId` | Only one origin message was kept | All are | `test_transaction_that_was_new_in_two_messages_does_not_get_a_sibling_receipt` |
| A resend that was a replay paid from another host | A replacement was only in the marker of the `MsgId` that had caused it | It is published for every message that names the reference, and no discard drops it | `test_replacement_of_a_reference_is_in_the_markers_of_each_of_its_messages` |
| An interrupted recurring payment was cancelled for last month's | Equal values sufficed | Two payments that unflagged messages declared new need an equal `TxId` or `InstrId`, or equal identifiers and dates | `test_interrupted_recurring_payment_with_its_own_instruction_id_settles` |
| Concurrent flagged copies cancelled each other | Each yielded to the other | Only the later marker yields | `test_concurrent_flagged_copies_under_other_message_ids_pay_once` |
| A suspended member got no status under a new `MsgId` | Its marker was refused | No marker is needed if each transaction has its own entry | `test_suspended_member_gets_the_status_of_a_resend_under_a_new_message_id` |

**Rejected.** Cancelling a replaced reference: the client libraries would report a settled payment's UETR as rejected.

**Cost.** A replacement takes one marker per message that names its reference.

## The tester's verdicts on the changed tests

| Test | Verdict | Action |
|---|---|---|
| `test_flagged_resend_does_not_get_the_status_of_an_equal_payment`, for another `MsgId` | Weaker: the system had changed, and the test was not wrong | [No rule can meet its former assertion](bug-original-after-its-resend.md). Paying would pay twice if the equal payment is its original |
| The deleted `test_refusal_of_flagged_rerun.py` | Only partly replaced | The same |
| `test_resend_with_only_placeholders_neither_pays_nor_gets_a_receipt`, and the second test of `test_random_resends.py` | Another contract: a second equal `NONREF` payment gets AM05 | The first asserts that a new `MsgId` pays it |
| The test of concurrent flagged copies | It passed if nothing was paid | It requires one payment per round |
| `test_unusable_state_directory.py` | It covered only failures at opening | It covers later ones |
| All other moved or replaced tests | As strict or stricter | None |
