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

## Frozen keys

A frozen key remains a caller, because `governance freeze` confirms its result with it. The check that every confidential answer already passed after a key rotation now also refuses a frozen key, which covers open streams.
