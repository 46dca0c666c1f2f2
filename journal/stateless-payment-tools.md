# Payment tools without state

## Problem

In 1.2.0, `submit` and the gateway decided which ISO 20022 transaction repeats which. That took an SQLite database per host, a marker entry before each message,
alias entries, and a matcher of 934 lines. Eight known issues came from it. Format version 4 lets execution skip a transfer that may be a resend, so the tools need only search.

## Design

| File in `src/tools/payments` | Job |
|---|---|
| `message_summary`, `resend_rules` | Pure functions: the identities of a message, the match, the answer |
| `instruction_submitter` | Sends in file order, and groups the skipped transactions into rounds of up to 4,096 |
| `resend_resolver`, `payment_search` | One round: look up the references, search, and choose each next step |
| `resolved_reference`, `resend_status` | The answer of a used reference, for reports and for status queries |

A round blocks, so its code is sequential; 1.2.0 had a chain of callbacks per transaction. It starts once no earlier transaction is in flight, and ends at the first
decision that a colliding transaction of the same round would outdate. So a `DUPL` after its original in one file needs no rule of its own.

On three replicas of a loaded host, a file of 100,000 new payments took 5.3 s, and 15 to 17 s with a flag. The ledger had at most 300,000 entries.

## Deviations from the design

| Deviation | Reason |
|---|---|
| The search is per fingerprint, with the narrowest filter that the rules allow | All payments of one amount without identifiers share a fingerprint. A test of 200,000 random pairs checks that no match is lost |
| A duplicate entry has its message's `CreDtTm`, unless that is in the future or has expired | A status query with that time finds it, and the host's clock may be ahead |
| The own reference of a marker's record pays even after the record has stopped a resend | Otherwise one resend blocks an interrupted file for good |
| A flagged payment that has replayed an unflagged message stops no further one that was created after it | A recurring payment with a constant `TxId` and no dates would be a replay for ever |
| An import entry has the reference `lemark-message/import/<index>` | It makes the import repeatable, and gives the payment's reference no later entry |

## What was wrong at first

- The fourth deviation also covered messages from before the flagged payment. A random scenario then paid twice, once. The likely cause is that an expired attempt under a third `MsgId` counted as the one original.
- A duplicate of a used reference took that entry's ID as `searched_id`, to save a search. Execution knows only recent terms, so the import of a 1.2.0 payment was refused.
- A resend read its original twice, and its own entry once. 5,000 resends took 29 s, and 14 s with a cache, on a loaded host.
- A file of 5,000 with a used `MsgId` took 8.9 s, against 0.3 s with a new one and 0.7 s with a flag. A batch without entries put every later one out of order. Execution now answers `search_required` first, and it takes 2.1 s.

## Comparison with 1.2.0

`tests/upgrade/test_resend_rules_of_release.py` sends 1,500 chains of four similar messages to both releases. With a `MsgId`, nothing paid that 1.2.0 stops.
When messages could lack that mandatory element, 32 chains differed. 1.2.0 documents that such a resend pays, but stops it if its database happens to have the original's entry.

1.2.0 also recorded attempts that never got an entry, and kept revoked ones in its database. Without either, three resends paid twice that 1.2.0 had stopped. [Held references](held-references.md) fixed them.

## A tester's finds

| Find | Result |
|---|---|
| The import dropped the flag, so a late original paid again | Fixed. The import entry has the payload's flag, execution stores its fingerprints permanently, and the rule for late originals accepts it. A payment without a `MsgId` counts as flagged, since 1.2.0 did not store its flag. The cost is an AM05 for a new payment that matches it |
| A program had paid under its `TxId`, and the payload's UETR paid again after the import | Fixed. The import first reserves each unused UETR. It reserves no `TxId`, which can equal an unrelated reference of that program |
| The status `expired` changes to `committed` if the original is repeated after its resend has settled | Fixed. The [hold](held-references.md) of the expired attempt tells it from an old resend, whose status must be the payment's |
| The audit failed after an import | Already fixed: the tester's data is now `VALID`. The test of the first find audits its ledger |
| A gateway request pays a resend across a recovery that revokes the import | Fixed in execution, since the client library resubmits the transfer before the gateway can repeat its check |

The double payment in [execution-of-version-4.md](execution-of-version-4.md) is the first case of the [resends that pay twice](../docs/payment-files.md#resends-that-pay-twice).

## Tests that changed

| Tests | Change |
|---|---|
| `upgrade/test_{state_directory_of_release,resends_of_earlier_releases,resend_of_unsent_record_of_release}` | They ran 1.0.0 and 1.1.0. `test_resends_of_release` replaces them |
| `support/resend_scenarios` | Unflagged messages keep their `CreDtTm` while a flagged resend can have overtaken them, which avoids the first case above |
| `test_random_resends` | A transaction without a unique identifier may get AM05. If it is unpaid, as when a copy interrupts its message, it is paid as a new payment |
| Resends that are ambiguous, lack an identifier or match a refused one | They expect AM05 instead of a replay or a payment |
| The flagged rerun of an unpaid message that equals a later payment | It is a replay of that payment, instead of AM05 |
| A resend beside its original | It keeps its replay, instead of changing to AM05 |
| Those of the database, of writing markers, of `--search-from-index`, and of records without an entry | Deleted, or expected failures |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Payments of earlier releases and other programs

| Entry | Effect |
|---|---|
| A *marker*: an `open_account` with the reference `lemark-message/<hash of the MsgId>/<number>` | Its transactions need no import. Each stops its resends even if it has no entry, and can then still pay under its own UETR |
| An *alias entry*, with the amount 0 and a payload that starts with `lemark-alias/1` | It has used up the UETR of a resend, which keeps its answer. The status of a refused one is `unknown` |

If the payload's UETR is an unused reference, a second AM05 entry reserves it. An imported payment counts as flagged if its payload has a flag, or has no `MsgId`, in which case
release 1.2.0 stored no flag. A flag that your own program omitted from the payload is unknown.

### Markers

Release 1.2.0 recorded each message in `open_account` entries whose references begin with `lemark-message/`. A marker uses its message key, and makes the fingerprints of its flagged new payments permanent.
A member's first entry with an identity ends its markers, since those programs would not see that payment. An imported payment, which has `duplicate_of` and the digest 0, does not.
