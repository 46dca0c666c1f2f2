# Paying once at any age, without a lookup

## Problem

Each UUID, ISO 20022 payment and transfer without `created_at` cost a status query of its own. `submit` of a CSV fell from 184,000 to 61,000 a second, and on a ledger older than
its window every such query read the archives.

The requirements seemed to conflict:

- A resend with the same UETR and a new `CreDtTm` gets the original's status at any age. It carries a time, and need not be flagged.
- A payment that carries a time never waits for an archive.
- A reference without a time may take two rounds of archive reads. But a new one must need none, and pay while the archives are down.

All three hold only if a replica can tell from its own disk that a reference was never used. A true resend may then read the archives: it moves no money, and needs the old receipt.
So we gave up the rule that the local disk does not grow with history.

## Where the check runs

| Option | Result |
|---|---|
| A lookup per transfer, without a barrier | The previous design, until 2a22a8b |
| Look up only flagged resends and references without a time | Not built. An unflagged resend after the window pays twice |
| No lookup while nothing has left the window | Not built alone. It helps for five days |
| One lookup call per batch | Not built. A single payment still takes two round trips |
| In execution | Not built. All seven replicas would pay for it, and one without full history could not vote |
| At the origin, in one pool job per group of batches | Chosen |

The origin probes the window and the filter, and sets `lookup_index`, so the leader's existing check covers what the origin lacks. It never resolves a hit: it returns the transfer, and the
client takes the former path. So no batch holds a queue while an archive is slow, and receipts, payload comparison and error messages stay in one place. The price is that
a resend takes one more round trip, and that later batches can pass the rest of its batch.

## The filter

| Option | Result |
|---|---|
| Keep the top tables of the reference tree locally | Not built. 8 bytes per transfer, and about 34 reads of 8 KiB per payment after a year |
| A Bloom filter per segment or table | Not built. Filters cannot be merged, and their false positives add up |
| Sorted runs of the key tables' 47-bit hashes, delta-coded, merged four at a time | Chosen. A merge needs no original, and a key shrinks as its run grows |

Measured: 6.0 bytes per key in a segment's run, and 5.1 in a run of 1.7 million. The figures for a year and for ten in docs/history.md come from the same formula, and are not measured.

## Results

The host had a load average of 70 to 105 on 32 cores, and the same work varied by half in CPU time, so only large differences mean anything.

With 781,000 entries, all archived, a new payment without a time made no archive read, and settled while both archives were down. 3,000 of them took 0.13 s.

Three replicas with a window of 10 s and 2 million expired references, three alternating runs:

| Traffic | Figure | Numbered | UUID |
|---|---|---|---|
| `bank` at 5,000/s | p99 ms | 37, 88, 43 | 68, 49, 40 |
| | Replicas' CPU seconds | 16.0, 16.7, 18.0 | 16.6, 17.3, 16.9 |
| Batched, no payloads, at 50,000/s | p99 ms | 51, 52, 66 | 66, 99, 110 |
| | Replicas' CPU seconds | 15.2, 14.7, 14.0 | 15.3, 16.3, 15.9 |

So a check costs up to 10 us on such a ledger, presumably for one `pread` per run. Seven replicas, seven runs that alternate with 1.0.0 on two running clusters; median (worst):

| Case, with UUIDs | Transfers/s | 1.0.0 | Client's CPU seconds | 1.0.0 | Replicas' CPU seconds | 1.0.0 |
|---|---|---|---|---|---|---|
| CSV of 300,000 | 103,000 (96,000) | 103,000 (90,000) | 2.3 | 2.4 | 10.7 | 8.2 |
| pacs.008 of 100,000 | 40,000 (36,000) | 50,000 (41,000) | 2.4 | 1.5 | 7.3 | 5.1 |
| Python, a list of 25,000 | 22,900 (18,400) | 24,200 (20,700) | 0.74 | 0.63 | | |
| Python, 25,000 futures | 25,500 (23,200) | 23,500 (19,100) | 0.74 | 0.79 | | |

Four earlier pairs of the pacs.008 case gave 45,000 against 40,000, with equal client CPU time. A Python list without times or payloads reached 39,000 a second.

| Change in a client | Its own effect |
|---|---|
| Python reads the outcome byte, instead of parsing each leaf to look for AM05 | Not measured alone |
| The XML check skips absent children by a bit set, and caches schema lookups | From 0.81 s against 1.0.0's 0.47, to 0.74 against 0.80 on a slower host |
| `submit` writes results on a thread of its own | Within the noise |
| Python's concurrent batches share a stream, instead of each waiting for the previous one's `pending` | The list went from about 0.75 to 0.9 of 1.0.0's rate |
| A future allocates its lists on demand | From about 0.8 of 1.0.0's rate to 1.0 |

I first blamed the Python list's remaining cost on the reference check. Timing each function showed the salts, which double the hashes of a batch, and then the other threads.

## Two rounds for a resend

A resend read a table's manifest, a bucket, a segment's manifest, a page and a block, each addressed by an earlier one: five serial rounds.

| Option | Result |
|---|---|
| Keep every manifest locally | Not built. About 4 TB in 83 million files after ten years, and still three rounds |
| Store each block's extent in the tables | Not built. A new format, six times as large |
| Estimate a bucket's offset by interpolation | Not built. Account keys are not uniform |
| Keep untrusted offsets locally, and read each manifest in parallel with its data | Chosen. No archived format changes. A resend reads about 300 KB of indexes instead of 20 KB |

`ReferenceFinderTest` counts two rounds for a verified receipt and one for an absence, after a restart, with or without the filter. The first version took three where a block crosses a segment boundary.
The latency and throughput of resends were not measured.

A new replica now builds its filter from the certified tables of level 1: about 9 bytes per transfer with the manifests, instead of 25. Both figures are calculated.

## Known limits

- A new replica rebuilds the filter from 8-byte table entries, over three times its own size. Until then it returns each checked transfer, and the lookups can read archives. Fetching the runs from peers would need a certified digest.
- A hash has 47 bits, so 0.6% of new references are looked up after a year at 25,000/s, and 6% after ten. A longer hash needs a new key table.
- A search takes more than two rounds if it lacks a layout or a catalog page, reads a bad copy, finds over eight blocks in one table, or spans over 128 tables and segments.
- A filter beyond the page cache costs a disk read per run, on a pool thread. That was not measured.
- A restart discards a merge in progress.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Checks of release 1.2.0

A batch of version 4 needs none of these. They keep a program that signs earlier versions from paying a reference twice, however short the duplicate window is.
The origin applies a request's `reference_checks`:

1. Set `ANY_AGE` for a UUID, an ISO 20022 payment and a `created_at` that the client chose, and `SPELLINGS` otherwise.
2. If the replica cannot exclude an earlier use, it lists those transfers in `used_references`. Look each one up with `any_spelling`.
3. Send an unused one with `NONE`, and with that answer's `commit_index` as `lookup_index`.
4. If another attempt may have used a reference since its check or lookup, the response has `is_lookup_stale`. Repeat that check or lookup.

Those fields are not signed, so only `CheckReferences` protects against a bad origin. For each transfer with `ANY_AGE` or a `lookup_index`:

1. Send the batch's references to two replicas. Each answers from its own state, with `used_references` and a `check_time`. It waits for a majority only if none has confirmed that state within the last second.
2. If a call fails or is slow, or the answers disagree, ask another replica.
3. Leave out each transfer that fewer than two have confirmed, and look it up. If two replicas find it unused, check it again, with the lower `commit_index` as its `lookup_index`.
4. Sign a [batch of version 3](../docs/formats.md#transfers-and-batches) with the lower `check_time`. After `is_lookup_stale`, repeat the check.

A replica answers `UNAVAILABLE` while it would refuse a batch with `NOT_LEADER`, and `RESOURCE_EXHAUSTED` while 262,144 of the member's references wait for a majority. A ledger with one voter needs only that one.

### GetBalance, GetStatus and Read

With `allow_stale_absence`, a query by reference alone can get `UNKNOWN` without the majority's confirmation. That answer holds only
through its `commit_index`, which suffices as the `lookup_index` of a submission.

### Conditions

In a batch of version 3, a checked reference is also retained until the horizon passes the ledger time of its entry.
So it stays retained while another attempt with an earlier `check_time` can execute.

### Submit

A batch of an earlier version that reuses such a reference gets the receipt of an exact retry, AM05 inside the duplicate window, or `expired` for a `created_at` before it.
Otherwise it gets the refusal of [its check](../docs/api.md#checks-of-release-120), or `INVALID_ARGUMENT` without one. So does its retry in another spelling than the entry's.
