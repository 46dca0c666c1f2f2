# Held references

## Problem

Version 4 knew only transactions with an entry, and every entry used up its reference. Eight known issues came from those two facts.

- An expired attempt left no trace. So three resends paid twice that 1.2.0 had stopped, and a status changed from `expired` to `committed`.
- A doubtful match got an AM05 entry under its own UETR. If it was a separate payment, it could never pay under that UETR, which a correspondent bank must not change.

The two groups pull in opposite directions: a refused UETR must not pay by accident, and must still be able to pay.

## Design

**Every answered transaction has an entry, and only a payment, a rejection or a replay uses up its reference.** Any other answer first commits a *hold*, an entry under `lemark-message/held/<number>/<reference>`.
Execution stores one permanent key for it, and then admits that reference only with a later search. The tools do the rest:

- The hold of an unpaid attempt stops nothing. It is a link: a transaction repeats whatever any linked attempt repeats.
- The hold of a refusal stays in force until the sender names the reference in `--confirm-new`.

| Option | Result |
|---|---|
| A refusal without an entry | Its UETR pays under a new `MsgId`, which 1.2.0 stops |
| An expired attempt uses up its reference | No message could be sent again with a new `CreDtTm` |
| Bind each payment to its first reference, as 1.2.0 did | It brings back alias entries, and a refusal stays final |
| Pay a confirmed transaction under a derived reference | The libraries would report a paid UETR as rejected |
| Lift a refusal when the whole message arrives | The bank may have reissued the payment after the AM05 |
| Skip a plain transfer with a held reference | Each client needs a new answer. An AM05 entry needs none, and is what 1.2.0 gave for a refused resend |
| **Holds** | Chosen. One more filter probe per transfer, and one more lookup per searched transaction |

Three rules of the match changed with it, because a refusal now costs less than a wrong guess:

| Rule | Reason | Cost |
|---|---|---|
| A flagged payment stops the first later message with its identifiers, and not only with its `TxId` | An interrupted or revoked original has no hold | A recurring payment without a new `TxId` or `InstrId` is refused once after a flagged one |
| Transactions of one message with equal values and `TxId` or `InstrId` are compared | ISO 20022 requires those to be unique | Equal salaries with a constant `TxId` need a confirmation |
| A replay needs the `MsgId` of its original, or the `TxId` of a settled one | Senders number `InstrId`s per message, so an unpaid payment got another's `ACSC`. A reissue got its predecessor's rejection | Such a true resend gets AM05 |

On an upgraded ledger, execution also skips a member's identities until its import has completed. The gateway's own check could not cover a request that was in flight when a recovery revoked the import.

The execution model accepts the AM05 of a held reference as stated, since the hold can precede the range that it checks.

## Payments without an identity

A member's own program, or release 1.0.0, sends a pacs.008 as a plain payload. 1.2.0 found it in the member's feed; version 4 paid its resend until the next import.

| Option | Result |
|---|---|
| Refuse the member's ISO 20022 files until it has imported again | A bank that uses both interfaces could never send one |
| Import in each run | A copy of every plain payment in the ledger, and a scan of the feed |
| Require a search for each amount that a plain payment has had | Every later payment of a common amount would read all those payloads |
| **Scan the bytes for the `MsgId`, and index the accounts and the amount** | Chosen. Only a resend with that `MsgId` or a flag reads them |

It costs a permanent key and two index keys per plain payment. Three replicas on a loaded host took 28.4 to 28.8 s of CPU for 200,000 of them before, and 27.8 to 30.6 s after, in three alternating runs.

### Spellings that the scan cannot read

The scan took the first `MsgId` as its bytes spelled it. UTF-16, an entity, CDATA, an attribute or an earlier comment gave another key or none, and the resend paid. So did one with another creditor, which the fingerprint covered.

**Invariant.** The scan returns the parser's key or *unknown*, and the fingerprint covers only what every key of the match covers: the debtor, the amount and the currency.

| Option | Result |
|---|---|
| Run libxml2 in execution | Its version and the host's encodings would decide consensus |
| Decode each spelling in the scan | A second XML parser, which still needs an answer for the encodings that it lacks |
| After an unknown key, every payment of the member needs a search | One `&amp;` would cost that bank a round trip per message for good |
| **Only those with the same debtor and amount need one** | Chosen. An unsearched identity costs one more SHA-256 block and filter probe, off the replica thread, and one lookup on it. A transfer without a payload costs nothing. This was not timed |

The key is exact if the name `MsgId` occurs just twice, around printable ASCII without `&`, in an encoding that keeps ASCII. XML cannot escape a name, and the parser refuses a DOCTYPE, so no other element can be the real one.
`PlainPaymentTest` compares the scan with the parser on 20,000 generated spellings.

A payment message that the parser refuses was no candidate at all. It now matches whatever finds it, so with an unknown key each later payment of that amount needs a confirmation. Nothing shows that such a payment is new.
The execution model does not check these searches, as it did not check the message keys of plain payments.

## What was wrong at first

`test_resend_rules_of_release.py` now also sends chains with expired messages to both releases, and compares the number of payments. It and the scenarios found:

- A linked attempt had paid under its own UETR with other content, so no fingerprint led to it. The search now looks up each linked reference.
- With a placeholder `MsgId` the match is not symmetric, so an expired original missed the resend that had paid in its place.
- A confirmation failed after any later entry that matched, also one that had moved no money.
- A later step of a search found an entry after `searched_id`, and the ledger refused that `duplicate_of`.

An independent tester (a model) found these:

| Find | Result |
|---|---|
| A repeated confirmation paid after the resend had settled, since its own AM05 counted as the refusal that the sender had seen | Only the first refusal counts. A later payment must be named in the list |
| `M` and `N` expire with one UETR, `N` pays under a second, and `M` paid again under a third | The search reads all holds of a linked reference |
| A copy in the same message paid if it had a `TxId` and its original only the `InstrId` | Either identifier makes a copy |
| A flagged payment of 1.2.0 refused its recurring payment for ever | The refusal names the payment, and the rule expected its marker or import entry |
| A program pays under its own reference, and the payload's `TxId` pays again under a new `MsgId` without a flag | A limit: it equals a recurring payment with a constant `TxId`. A reservation would refuse that program's unrelated references |

A hold without an original was at first a transfer with a passed deadline. Its outcome, AB03, would have stopped every reader of 1.2.0 in that member's feed, so execution now rejects any hold with AM05.

1.2.0 refuses a changed resend of an unpaid attempt, and pays the original. Here the first to arrive pays, and the other is refused.

## What no design can tell apart

Each row has two histories that give the ledger the same bytes, in which the last message is owed in one and not in the other.

| Input | Owed if | Not owed if | Answer |
|---|---|---|---|
| `M` with A; `M` with B and the same identifiers, but another text | B was in `M` too, and was interrupted | B is the repaired A | A refusal that can be confirmed |
| Flagged `M` and `N`, with equal `InstrId`s | They are two interrupted payments | `N` is a reissue of `M` | The same |
| `M` is rejected; `N` arrives flagged, and then unflagged | It is a reissue | It is another copy, and the bank has booked the rejection | The same |
| Equal transactions of one message, without a `TxId` or an `InstrId` | They are salaries | One is a copy | Both pay, as the brief demands for salaries |
| A flagged payment; an unflagged message that matches it; a second one | The first was its original | The first was a recurring payment, and the original has no hold | It pays. Otherwise that recurring payment would need a confirmation for ever |
| Equal `TxId` or `MsgId`, identifiers, values and dates | The sender has reused identifiers that must be unique | It is a resend | A replay. Otherwise no resend could get its status |

A status query with an expired `created_at` answers `expired` for a message that the ledger has never seen. If that message then arrives as the resend of a paid payment, its status is that payment's, as in 1.2.0.
No earlier answer could have known the link, and `expired` after an `ACSC` would invite a second payment.

### A review of that table

The tester attacked these arguments, and two rows are known issues instead of limits:

- The first does not stand. A's digest covers its whole message, so the two histories differ. Recording a message's transactions before its payments would tell them apart, at the cost of the round trip that version 4 removed.
- The fifth is a trade-off. Refusing every later match would never pay twice. So would a record on the sender's host, with which 1.2.0 stopped a revoked original. The same holds if the flagged resend has changed an identifier.
  A confirmation of the first match would even tell the two histories apart, but the rule does not use it.

[order-independent-matching.md](order-independent-matching.md) has since replaced the fifth row and the status of an expired resend, and re-examines the first.

## Tests that changed

| Tests | Change and reason |
|---|---|
| Those of a resend under a new `MsgId`, without the `TxId` of a settled payment, or beside a copy with its `InstrId` | They expect AM05 instead of a replay |
| Those of a refused resend's status | They expect `unknown`, as in 1.2.0 |
| `test_equal_payment_without_a_transaction_id_pays_after_a_flagged_one` | Its input is that of a revoked original. Its replacement requires that the payment settles with a new `InstrId`, and is otherwise refused once |
| `test_resend_finds_a_corrected_payment_of_a_library_after_an_import` | The library uses another UETR than the expired attempt, whose reference is now held |
| `support/resend_scenarios` | A run had an expected failure if a payment stayed unpaid after a rejection. Now each unpaid payment needs a rejected attempt or shared identifiers, and must settle once it is confirmed. Originals get a new `CreDtTm` again |
| `test_random_resends` | A payment with a shared `EndToEndId` and no `InstrId` may be refused in one copy of its message, and settle in another |
| `upgrade/test_import_revoked_during_request` | It was an expected failure |
| `generated_history_test` | Equal salaries have distinct `InstrId`s |
