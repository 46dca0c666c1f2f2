# Order-independent matching

## Problem

[held-references.md](held-references.md#a-review-of-that-table) left three known issues:

1. An original that the ledger had never seen, or had lost in a recovery, paid after its flagged resend if it had a later `CreDtTm`. Release 1.2.0 stopped the revoked one.
2. An unsent transaction of an interrupted message got AM05 if it was resent without its paid sibling.
3. A status changed from `expired` to `committed`.

## A late original

The old rule guessed which later message was the original: by `CreDtTm`, by identifiers, and by whether a third message had used them. Each guess had a history in which it paid twice.

**The invariant is now that the order of arrival does not matter.** If a flagged R is stopped after O, then O is stopped after R, at any time and after any other messages.
The comparison of a flagged transaction was symmetric already, so the change deletes `LateOriginalRule` and every use of time in the match. Execution is unchanged: its flag keys were permanent.

These two histories give the ledger the same bytes, whatever the dates:

| History | First message | Second message | Owed |
|---|---|---|---|
| A resend overtakes its original | Flagged, `MsgId` N, `InstrId` J | The original, regenerated: `MsgId` M, `InstrId` I, equal values | Once |
| A standing order | The same | The next instalment, with the same bytes | Twice |

So one of them gets a wrong first answer. A refusal can be confirmed, and a payment cannot be reversed.

| Option | Result |
|---|---|
| Stop only the first match | The first can be an instalment, and the second the original |
| Stop until a match has been confirmed | The confirmation says that this one was not the original, so the original is still outstanding |
| Pay if the `InstrId` and the settlement date both differ | A resend on the next day has both, so its original pays |
| A record on the sender's host, as in 1.2.0 | It covers neither another host nor an original that was never sent |
| An entry by which the bank declares that no original is outstanding | Safe, and it would end the confirmations. Not built: it needs an option in `submit` and the gateway, and a lookup per match |
| **Stop every match** | Chosen |

The cost: once a payment has settled with a flag, each later one that matches it needs `--confirm-new`, without a time limit. That includes equal values with only a new `InstrId`,
and a reused `InstrId` and `EndToEndId` with the same amount. A flagged attempt that expired, or a `DUPL` without an original, does the same from the second match on.
A recurring payment with a new `TxId` and date pays, as does one without a `TxId` that has a new `EndToEndId`, and a flagged resend that finds its original affects nothing.
A later message that reuses the `TxId`, the values and the dates is a replay every time, where it was one once.

## An expired resend

Three properties cannot all hold: `expired` is final; a resend is a replay at any age; and the status agrees with the report. A query is a read, so it leaves no record,
and it cannot know a message that has not arrived.

| Drop | Result |
|---|---|
| The first | The known issue |
| The third | The report says `ACSC` and the status `expired`, which invites a second payment |
| **The second** | Chosen. An expired resend under an unused reference gets AM05 with its original's name, and a hold |

So a replay's entry has the `CreDtTm` of its message, or an earlier time if that was postdated. It has executed, which shows that this time had not expired. The status no longer reads holds.
A resend under a used reference is still a replay at any age.

## An unsent sibling

It stays a limit. The expected failure sent `M` with A, and then `M` with B, which had A's identifiers and another text. Those are the bytes of a repaired A, so it could never have passed safely.

| Input after a run of `M` with A and B has paid only A | Can it be told from a resend of A? |
|---|---|
| The unchanged message | Yes, and B pays |
| B alone, equal to A, under a new UETR | No. A resend of A under that UETR has the same bytes |
| B alone, under its own UETR or with its own values | Only with a record of B. A's entry has a digest of the message, which the sender of B alone cannot recompute |

That record would be an entry before the payments, with the references and fingerprints of each message whose transactions collide. One-payment messages would need none.
It was not built: it brings back markers for every such payroll, makes the payments depend on its order, and leaves the second row as it is. The refusal moves no money, names A, and B pays under its own UETR once it is confirmed.

## Tests

`generated_history_test` had excluded the bug: it gave a new `CreDtTm` only to a flagged resend, or after the original had an entry. It now also has unseen originals that follow with a new time, and resends with new `InstrId`s,
and requires every recurring payment with its own `TxId` to settle. The old rule pays twice at seed 4, and the new one passes 2,000 histories.
A first extension, without a step that sends the unseen original again, passed 100 histories with the old rule, so it would have proved nothing.

`resend_rules_test` checks the symmetry on 200,000 random pairs. The scenarios' resends after a recovery now change identifiers too.

| Changed tests | Change |
|---|---|
| Those of a later message that matches a flagged one | They expect AM05 or a replay instead of a payment, and most then confirm it |
| Those of a resend with an expired `CreDtTm` | They expect AM05 and `expired` instead of a replay and `committed` |
| `known_issues/test_unrecorded_transactions.py` | Its second test is a case of `test_redated_original_does_not_pay_after_its_flagged_resend`. The input of its first is in `test_transaction_without_its_paid_sibling_pays_once_it_is_confirmed` |
