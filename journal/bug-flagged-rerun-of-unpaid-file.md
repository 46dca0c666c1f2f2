# The flagged rerun of an unpaid file pays only one of its similar messages

**Found by** an independent tester (a model) of the fix for [two unused references](bug-two-unused-references.md), which introduced it.

**How it shows.** A file has three unflagged messages with the same amount, creditor and `InstrId`, no `TxId`, and different texts. It expires. Its rerun with `PssblDplct` pays the first, and the others get AM05.

**Cause.** A payment that an earlier message of the file sends counts as settled. A flagged transaction with its amount, creditor and `InstrId` may be its changed resend.

**The attempt.** In `Scope::settled`, a pending payment did not count if unflagged messages with different `MsgId`s had declared both new, their values differed, and they shared no `TxId`.
All three messages then paid, and `test_resend_sequences.py` passed. But this sequence paid twice:

1. `M` expires.
2. The sender issues the payment again as `N`, with a new UETR and a repaired text. It expires too.
3. One file delivers both again, flagged.

The records of these two histories have the same form. They differ only in whether the first attempts shared a file, which neither a marker nor the state directory stores.
Storing it would change their formats. A wrong AM05 is the lesser error, so the attempt was undone.

**Since format version 4,** that refusal [uses nothing up](held-references.md), and the sender can confirm the payment.

**Tests.** `test_flagged_file_with_an_unpaid_message_and_its_reissue_pays_once` in `tests/integration/test_refusal_of_flagged_rerun.py` fails with the attempt.
