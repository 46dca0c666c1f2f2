# Five resends that paid twice in 1.3.0

**Found by** a tester (a model), on real processes.

| Resend | Cause | Fix |
|---|---|---|
| A CSV row under the `TxId` of a pacs.008, after the window | Permanence was a property of the new transfer | From format version 5 on, an entry with an identity or options stores the key that stops unchecked transfers too |
| The same `TxId`, values and date, with a new UETR and `MsgId` and no flag | Nothing required a search | An accepted payment stores a key of those three. The search then answers AM05, which can be confirmed |
| A flagged resend beside its original from a library | Plain payments neither recorded nor read any use | Both derive keys from the payload's bytes (`resend_keys.cc`). The original outdates the search, or gets AM05 |
| That of an old payment whose payload has several transactions | The import skipped what it could not parse | It gets the identity that version 4 gives such a payment, and the output counts it |
| That of an intact old payment, after the loss of its key import or import record | Only that later entry indexed it | `reconcile` and `import-payments` test whether a search finds it, and otherwise record it again |

## Rejected

- **A search for every repeated `TxId` and amount.** Each recurring payment would need one, and later transfers can overtake a search. With the values and the date in the key, nearly only resends do.
- **A replay for the unflagged resend.** A sender that numbers its `TxId`s per message would be told that a new payment had settled.
- **Refusing a plain payment after any flagged one of its amount.** A library cannot confirm a payment, so equal salaries and recurring payments would stay unpaid.
- **Permanence for every checked transfer.** It was built first. A transfer without `created_at` is checked too, and the manual, an error message and a test promise that its reference can pay again with the current time.
- **Refusing an equal transaction without a settlement date at any age.** A test of a monthly payment with a constant `TxId` failed. Without that date, the duplicate window bounds the match.

## What remains

The first three rules cover originals from version 5 on, since earlier frames stored no such keys. Two plain payments are never compared.

**Tests.** `ResendRaceTest`, `ReferenceOfAnIdentityStopsUncheckedTransfersFromVersion5`, `test_unannounced_resends.py` and `upgrade/test_import_gaps.py`.

**Cost.** A payment with a `TxId` has one more permanent key, two more hashes on a pool thread, and two more lookups. One without a UETR has another.
On an upgraded ledger, `reconcile` reads the member's feed up to its import. The speed was not measured.
