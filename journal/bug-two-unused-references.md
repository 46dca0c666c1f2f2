# A payment with two references without an entry paid under both

**Found by** an independent tester (a model) of the last changes to resends: the first four cases. A generator of sequences, written for this fix, found the last two.

**How it showed.** `M` and `N` are `MsgId`s, and every message is the same payment.

| Sequence | Result |
|---|---|
| A flagged `N` and then `M` expire, each under its own UETR. One file has two flagged resends | Paid twice |
| A flagged `N` settles under U. One file has `M` under a new UETR, and then `M` under U | Paid twice |
| U expires. A library pays U with another amount, as `N`. `N` is resent under a new UETR | Paid twice |
| One file has a changed flagged resend that has expired, and then the original | AM05 for good, and never paid |
| A flagged `N` expires under U. `M` settles under another UETR, and is sent again under U | Paid twice |
| U expires. The corrected amount settles under a new UETR, and is sent again under U | Paid twice |

**The invariant.** A payment settles at most once, `ACSC` names that settlement, and a refused transaction never pays. An unchanged payment settles if any attempt can.
So a reference without an entry is sent only after a comparison with every payment that has settled, or that its file is about to send, unless the two are known to differ.

**Causes, and their fixes.**

- The comparison saw only settled payments, so the messages of a file did not see each other. A reference that an earlier message of the file sends now counts as settled.
  If a match depends on one, the binder first asks the ledger which attempts have expired or have an entry, and matches again without those.
- A transaction whose UETR had a record skipped the rules, so one `MsgId` could hold a payment under two references. An unflagged transaction is now compared with the settled
  payments of its `MsgId`, if that has *adopted* a payment that was new elsewhere.
- "Both were new in one message" and "an unflagged message has it" were properties of a reference. They now hold only for the amount that was recorded.
- The index of the feed skipped an entry whose reference had a record. It now compares the payloads.

**A bug of the first fix,** found by its author. Two equal transactions of one message were taken for one payment if one was adopted and the other was then sent alone.
A payment that was new in a `MsgId` has been compared with all earlier records there, so the order of the records tells them apart:
`test_equal_transactions_of_one_message_both_pay_if_one_was_new_elsewhere`.

**Rejected.** Sending related messages of a file one after the other: a file of equal amounts without `TxId`s would take a round trip per message.

**Cost.** One index in the state directory, which the first run builds; earlier builds still open it. One row in a temporary table per transaction of a file with several messages, and one query per file.
A `MsgId` with an adopted payment is matched twice. The lookups of attempts occur only after a match. A flagged file with two equal payments that both lack an entry
gets AM05 for the second, as it did if they were sent one after the other.

One run each, side by side at a load average of 90:

| | Before | After |
|---|---|---|
| 20,000 new transactions in one message | 2.9 s | 3.1 and 3.6 s |
| Their UETRs under a new `MsgId` | 12 s | 15 s |
| 4,000 new messages in one file | 1.0 s | 1.2 s |
| The same under one `MsgId` that has adopted payments | 1.3 s | 2.9 s |
| One gateway message, median of 100 | 26 ms | 27 ms |

**Tests.** `tests/integration/test_overtaking_resends.py` has the six cases. `test_resend_sequences.py` sends 750 seeded sequences of up to 12 messages, which vary the flag, the UETR, the `MsgId`,
the text, the amount, the creditor, the grouping in files, the host, expiry and rejection. Each test and each seed fails without the fix.
