# Searching history for payments

## Problem

From format version 4 on, a transfer that may repeat a payment needs a search of committed history by fingerprint. An omitted candidate pays twice, so the answer must be complete or an error.
Banks flag whole files after an outage: 100,000 flagged payments should settle within a minute on 100 million entries.

Two constraints decided the design. Replicas certify a segment only if each builds the same bytes, also beside release 1.2.0. And a new replica adopts archived segments without reading them.

## The index

Frames of version 4 add their keys to the existing key tables, from which the reference tree takes them. No replica of 1.2.0 holds such a frame, so no table format changes.

- A fingerprint's key has a weak bit and a flagged bit below the bits that select its bucket. All variants cost one read.
- The message key is a key of its own, and a filtered search intersects the blocks. Without it, a reused `MsgId` reads every frame with a payment of the same amount. That makes 32 bytes per payment and level, where the design had 30.
- The keys use XXH3, like account keys. A forged collision costs only the read of a frame, since each candidate is compared exactly.
- The pool job that hashes a frame's leaves also lists its identities. Otherwise indexing would decompress and hash every payload again.

CPU time of one search in a local table of random keys, in the page cache; the range of three runs on a loaded host:

| Fingerprints per call | A segment, 655,360 keys | A table of level 1, 10.5 million keys |
|---|---|---|
| 3 | 0.14 to 0.17 ms | 0.11 to 0.14 ms |
| 768 | 8 to 16 ms | 27 to 28 ms |
| 12,288 | 9 to 14 ms | 94 to 188 ms |

100 million entries have 2 spans of level 2, 15 tables of level 1 and 11 further segments. **Extrapolated,** a call with 4,096 identities takes 3 s, and 100,000 payments take 73 s of CPU, or 12 s on a member's six threads.
Searched one at a time, they would take 360 s, which is why a call is that large. No ledger of that size was measured, and evicted tables add the archive's latency.

## The answer

The first plan returned a list of indexes for each identity. A file of n equal salaries that is sent again then has n² indexes. The answer now has each candidate once, with its identity, and the client joins them.
A page ends with an earlier `searched_id`, which is a true statement by itself.

## Markers in sealed segments

| Option | Why not |
|---|---|
| Rebuild the old segments | It replaces certified objects, and 1.2.0 refuses the new ones |
| A local index, from a scan | Every new replica reads all old frames, for the life of the ledger |
| Look up the marker references of a message key | It misses a flagged resend under another `MsgId` |
| **Key imports repeat the records** | Chosen. A majority signs them, and they are sealed, archived and adopted like any entry |

An import has thousands of keys at one index, and a long history would put hundreds of millions into one table of the tree, whose offsets have 32 bits.
So the tree has only one key per member and import, and a search then reads the key tables of the segments that hold imports. That cost is linear in the old markers: about one segment per million records.

## What stays

The design deletes the spelling index and the origin's checks. Only the reference filter went. The others are inactive on a ledger that began at version 4, and stay for these reasons:

- Until activation, 1.2.0's clients rely on checks in every spelling, and the permanent keys do not exist. The reference tree replaces the filter there. Nothing replaces the spellings: a reference has up to 2,079 paddings, and a UUID up to 2^32 letter cases.
- Voters of 1.2.0 sign a catalog only if it names every member with patterns.
- A permanent key says that a reference was used, but not where, and sealed tables have the raw spelling. Imports could carry the positions, but the first two reasons would keep the index beside them.
- `lookup_index` is documented for references that are neither UUIDs nor checked, which execution does not make permanent.

## Answers to batches below version 4

A client of 1.2.0 treats an unresolved transfer without an error, and a receipt in another spelling, as a wrong answer. Its C++ library ignores `used_references` for a transfer without a check, and would retry until its timeout.
So `reference_used` becomes the refusal that the sender's own kind of check can have, and `INVALID_ARGUMENT` only without one. A retryable error of another transfer prevails, because a client applies a permanent one to the whole remainder.

One wrong guess: a lookup that also accepts other spellings looked harmless. But the merge of the spellings' answers took equal transaction IDs for equal spellings, and ignored a pending reuse.
The retry then paid twice, only in a cluster mixed with 1.2.0. The spelling tests therefore run on new, mixed and upgraded ledgers.

## Changed tests

| Test | Change and reason |
|---|---|
| `test_spellings.py`, `test_spelling_in_lost_history.py` | Moved to `tests/upgrade`, and run at all three stages. 1.2.0's command line repeats each retry, and is the only client that must get the replay in `mixed`, where this release's get `unavailable`. At version 4, `used_references` from a permanent key has no spelling, a new ledger scans nothing, and an imported padded reference cannot be reused |
| `test_spellings_of_release.py` | Deleted: 1.2.0's command line normalises references, so it stored no spelling. The stage `upgraded` has its cases |
| `test_reference_indexes_of_release.py`, the last test of `test_stale_lookups.py` | Deleted: they ran release 1.1.0 |
| `StepThatIndexesSegmentsAlsoUploadsTheBacklog` | A scan of spellings triggers the step, since the filter is gone |
| Two scenarios of `reference_scenarios.cc` | `CheckReferences` reports version 4 on a new ledger |
| `forged_tail_that_repeats_a_stored_reference_stops_replica` | Its forged frame has version 4, since one of version 1 is now rejected before execution |
| `retry_from_lagging_origin_is_refused_after_variant_left_memory` | Runs at version 3, since execution normalises references from version 4 on |
| `test_member_isolation.py` | Also covers `FindPayments` |

## Frozen keys

A frozen key remains a caller, because `governance freeze` confirms its result with it. The check that every confidential answer already passed after a key rotation now also refuses a frozen key, which covers open streams.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits

A search reads the payload of each earlier transaction that it compares, and fails if there are over 1,000,000. Transactions that need a search or have expired, are in different messages
and have the same amount and identifiers execute one at a time. One that matches over 64 unpaid attempts with other references gets AM05. Each of many equal resends is compared with all their originals, which takes quadratic time. A `TxId` for each avoids both.

### Plain payments

A transfer without an identity is a **plain payment** if its payload is XML with a tag `CdtTrfTxInf`, or in an encoding other than UTF-8, UTF-16, ASCII, ISO 8859 and Windows-125x. History indexes it under its message key, debtor and amount.
It uses the key of its only `MsgId` if the bytes spell that in literal ASCII. Otherwise the key is *unknown*, and every later identity with a `MsgId` and that debtor and amount needs a search.
The search finds it for any creditor. If it cannot parse the payment message, it answers AM05.
