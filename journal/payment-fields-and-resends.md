# Payment fields and resends

## Problem

The reader took about 20 values from a message and skipped the rest. A payment dated 2099, a cover pacs.008, a copy and a
test file all settled, and a mistyped `InstdAgt` paid the next agent. A resend with a new `CreDtTm` got AM05 within the
duplicate window, and was paid again after it.

## Which elements are accepted

| Option | Result |
|---|---|
| A list of dangerous elements | Not built. It fails open: `XpryDtTm` and `PmtSgntr` appeared only after version 10 |
| Validate against the XSDs | Not built. It needs a schema per version, and a valid message can still be a copy or be dated 2099 |
| A table of known parent and child names, and rules for those that affect settlement | Chosen |

A script compared the table with the XSDs of pacs.008.001.08, 09, 10 and 14, pacs.009.001.08, 09, 10 and 13, and head.001.001.02
and 04 (from github.com/rust-iso/rust_iso20022 and moov-io/iso20022). Only `SplmtryData` is absent, on purpose. The names that only
versions 02 to 07 have were not checked against a schema. The STEP2 and DataPDU fields come from public sample files and from memory. A missing name
causes a refusal that `--ignore-element` lifts, never a payment.

Three decisions could have gone the other way:

- `INDA` settles. Strictly, it names the instructed agent's books. But the money has not moved yet, unlike with `INGA`, the two
  parties are the same, and both public samples use it.
- `ClrSys` is not read. The ledger has no clearing system code, and a file in another system's format names that system.
- A past `IntrBkSttlmDt` settles today. The payment is due, and the pacs.002 states the effective date.

A deadline (`RjctTm`) could be compared with the clock before sending. It is refused instead, since a retry can commit later.

## A truncated CSV

Refusing every file without a final line break would refuse what text editors and `curl -d` send. The rule asks whether the last
field could be the start of another value. Having all decimals is not enough for an amount: `1.25` starts `1.250,00`.
A row count cannot confirm a cut amount either, so only `--control-sum` does.

## Resends

| Option | Result |
|---|---|
| Derive `created_at` and the payload from fields that a resend keeps | Not built. No time is always kept, and stored payments would no longer match |
| Look up only with `PssblDplct`, or after AM05 | Not built. It is free for new files, but an unflagged resend after the window pays twice |
| Look up every payment, and compare the original's payload by value | Chosen |

Comparing only the ledger's fields would report another customer's payment of the same amount as settled, so the payload is read
unless its digest is equal.

Transfers per second, from `benchmarks/integrations.py --count 100000` in alternating runs on a 32-core host with a load average of 40 to 70:

| Case | Before | After |
|---|---|---|
| `submit-xml` | 48,500, 46,400, 55,400 | 40,000, 30,600, 29,900 |
| `submit-csv`, whose references are UUIDs | 100,800, 146,700, 119,800 | 47,100, 56,400, 56,600 |

The builds differ in other changes too, and the lookup was not timed alone. A CSV row with another reference has no lookup.
In one run with 20,000 transactions on 3 replicas, the original took 0.9 s, an identical copy 1.0 s, and a copy with a new `MsgId` 11.2 s,
since each payload is a call of its own. The journal of a replay has 880 bytes per receipt instead of 210.

The next steps would be one lookup per batch on the leader, and a call that returns the payloads of a range.

## Independent check

- The name table covers pacs.008 and pacs.009 versions 02 to 06, compared with Go types generated from their schemas (github.com/yudaprama/iso20022).
- Of 68 public CBPR+, Fedwire and generated samples, with their agents and currency replaced, 54 passed `--check`. The others were refused by name:
  4 `COVE`, 3 `INGA`, 1 advice, 4 without `CreDtTm` and 2 with wrong totals. The pacs.002 of a replay and of AM05 passes its schema.
- Still paid, and now refused or replayed: a mistyped branch code of a member whose head office is another member; a CSV row behind `#`;
  `TestService`, an `ADV` namespace and a `ReturnedPayments` wrapper; a flagged resend that had gained a UETR.
- `INDA` and `ClrSys` stay as they are: the named payer pays the named agent the named amount, when it is due.

The lookups count against `max_party_calls_per_second`, which caps a file at 70,000 rows a second on 7 replicas. For 400,000 rows at a load
average of 80, alternating runs gave 42,700 and 51,400 a second with the limit, and 55,000 and 71,500 without. Neither client thread was
more than half busy, so the lost rate needs a call that checks a whole batch of references at once.

## A resend under another reference

The ledger knows a payment by its UETR alone, so a resend that dropped or regenerated it paid twice.

| Option | Result |
|---|---|
| A second signed key per transfer, retained like a reference | Not built. It is the only complete fix, but it changes the batch, the leaf and the rules, and doubles the window |
| Replicas index `MsgId` and `TxId` from payloads | Not built. Every replica would parse every payload, and two concurrent sends would both pass |
| A marker entry per message | Not built. It doubles the entries of single payments, and shows in feeds |
| Refuse every `PssblDplct` whose UETR is unused | Not built. The flag exists for a message whose original may be lost, which must then be paid |
| The sender records its identifiers, and a flagged message is also searched by content | Chosen |

The record is in SQLite, for its locking between `submit` and gateways. I expected a row per transaction to dirty a page each, so a run appends blobs, and only a repeated
`MsgId` turns them into rows. Two transactions of one message can differ only in their UETR, so each record matches at most one transaction of a later run.
In doubt the answer is AM05 with the other transaction's ID: a false replay would report an unpaid payment as settled.

Still paid twice: an unflagged resend with another UETR from a host with another state directory, or whose original 1.0.0 sent; and a flagged one with a new `MsgId` and UETR whose original has not committed yet.

## `ClrSys` and `INDA` again

`ClrSys` names the system on whose accounts the sender expects settlement, so a file for TARGET2 that reaches this ledger is misrouted or a copy. It is now refused by name.
A bank that reuses its STEP2 export says so once, with `--ignore-element ClrSys`.

`INDA` stays. It says that the instructed agent effects settlement on receipt, so nothing has moved yet, whereas with `INGA` the sender has already booked it. It names no account unless `SttlmAcct`
does, and that is refused. Payer, payee, amount and date are then those of `CLRG`, and the payee gets the message only as the payload of a settled transfer.

## Equal transactions, and answered UETRs

A second independent check found two wrong results of the search for an original under another UETR.

- Of two transactions that differed only in their UETR, one had settled. The resent message reported both as settled, and the second was never paid.
  An original now belongs to one transaction of a message. Applying that to a whole file was rejected, since a file can hold a message and its resend.
- A UETR that had got the status of another paid when it came in a new message without a flag. The state directory now records such aliases.
  A host with another state directory still pays it.
