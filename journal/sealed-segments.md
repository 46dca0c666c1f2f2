# Sealed segments and old receipts

## Problem

An old receipt needs its leaf, a proof and a certificate. The first implementation kept the whole tree in memory, 64 bytes per
entry, and rebuilt leaves from their frame. A lookup by reference scanned the ledger. The goals were flat memory and local disk,
10,000 receipts/s per replica, and no `expired` or `unknown` that a host could cause by editing a file.

## Layout

| Option | Outcome |
|---|---|
| Rebuild leaves from the frame for each lookup | Rejected on an estimate. It decompresses and hashes up to 512 KiB, about 1.5 ms, so 10,000 lookups/s would take 15 cores |
| Store the leaves again, in blocks of 64 | Chosen. A 220-byte leaf takes 63 bytes, and a block decompresses in 12 us |
| Copy the frames into one file with the index | Rejected. It writes every payload twice, and the disk is the limit for incompressible payloads |
| Append the index to the log's own segment file | Rejected. Log files end at different entries on each replica, so seven replicas could not share archived objects |
| Separate index and frames objects; locally the frames stay in the log | Chosen. The boundary rule reads only committed frames, and realigns at each multiple of 131,072 entries |

Certificates differ between replicas, so they live in a small third object, the manifest. A restart or a snapshot install can cut
one segment in two on that replica, whose halves it then uploads in addition. That costs up to one segment of archive space each time.

## What makes a negative answer trustworthy

A leaf is checked against a certified root, but an index that omits a reference cannot be.

- *A ledger entry with each index's digest*, recomputed by followers, would let a new replica adopt archived segments without reading
  them. But it makes the index format and the zstd output part of consensus, and commits would wait for indexing or need a second round of signatures.
- *Each replica builds its own index from verified leaves, and authenticates it with a MAC.* Chosen. It needs no protocol change, and a bad peer
  cannot hide a reference either. The price is that a new replica reads and indexes the whole history once.

Backfill runs from the newest segment to the oldest. The frontier at a segment's start, with its leaves, must hash to the frontier
of its successor. So one comparison verifies both, and old certificates and their configurations are not needed.

## Indexing cost

Thread CPU time per transfer on one replica of three, `xml` payloads, 100,000 transfers/s, on a host with other load.

| Version | Indexing | Sealing |
|---|---|---|
| Own Merkle tree per segment, zstd level 1 | 2.3 us | 1.1 us, with some lookups on the same threads |
| Block roots and frontiers taken from the ledger's tree, level -1, counting sort for the key table | 0.9 us | 0.3 us |

The runs had 1.5 and 10 million transfers, so the first also has more page faults on new memory. The zstd level by itself, on one segment's blocks:

| Level | 3 | 1 | -1 | -3 | -7 |
|---|---|---|---|---|---|
| Bytes per leaf | 62.2 | 62.7 | 62.8 | 72.4 | 91.0 |
| us per leaf | 0.88 | 0.70 | 0.60 | 0.50 | 0.43 |

With two directory archives, uploading and verifying took 3.3 us per transfer, more than the indexing. Copies are now compared with
one verified copy instead of being hashed; I did not measure that change by itself.

## Searching without a time

I first planned only a range of `created_at` per segment, thinking that a date would narrow a search enough. It does not: at 25,000
transfers/s, one day is 16,500 segments. And `lemark transfer --reference R` without a time must prove that a *new* reference is absent from
all of history. Filters in memory or a merged index on the local disk would grow with history. One merged level in the archive would only
divide the reads by a constant. The reference tree has a fanout of 16, and partitions each level by key prefix, so that every table is built
in 17 MB of entries. Ten years need six levels, at most 15 reads each, and 8 bytes per transfer per level.

## Lookup throughput

10 million transfers, 10,000 lookups/s offered to one replica beside 25,000 writes/s, with the host's load average at 45 to 70 on 32 cores.

| Change | Completed lookups/s by reference and time |
|---|---|
| First version | 2,100, and 47% timed out |
| No read barrier or window lookup before a hit, up to 16 queries per job, batched RPCs to a chosen replica | 6,000 |
| 24 jobs instead of 8, newest first behind a backlog | 4,200 at load 70, so no gain was shown |
| The same, with a higher scheduling weight for the cluster and its clients | 9,960 |

The lookup itself was never the limit: it takes 140 us, while a unary gRPC call cost the server about 300 us. The failure mode is
metastable. Once latency passes the client's first timeout of 300 ms, each read is retried as its own call, which costs several times more than
its share of a batch, and the backlog sustains itself. Batching the retries too is the next thing to try.

## Backfill

Three segments at a time, in requests of 256 KiB, stored 46 to 59 MB/s from peers under write load on a busy host. Five segments in requests
of 1 MiB stored 229 to 242 MB/s from a directory archive, without write load and with a higher scheduling weight. The conditions differ, so
this does not isolate the change. A rebuild takes 4.3 us of CPU per transfer, so its rate follows the cores that it gets.

## Lookups by date at any size

The figures above came from a saturated host. A first run of the old code with 7.7 million transfers gave p99 25 ms by time and 44 ms by date
at 10,000/s, and later runs of the new code gave 52 and 64 ms. I suspected the worker pool's wakeups. `/proc/stat` showed 24 cores of
compilers during the later runs, and probably the first had them too. Without them the same binary had 4.4 ms. Read the idle time first.

The roofline of one lookup, estimated, with its blocks in the page cache:

| Step | us |
|---|---|
| A bucket of up to 8 KB: open, read, SHA-256, scan | 14 each |
| A page of 4.6 KB and a block of 4 KB | 22 |
| Decoding 64 leaves, and hashing them and 126 nodes for the proof | 55 |
| The client: the proof; a certificate that it has not seen | 5; 65 per signature |

That is about 135 us with four buckets. The measured 234 us includes a thread wakeup per job, since jobs rarely hold more than one lookup.
The client's cache held 256 certificates, and 100 million transfers have 763, one per segment; it now holds 4,096. A longer history makes the
client verify one per lookup: 2.6 cores at 10,000/s with four signatures.

What grew with the history was the number of buckets. The search ran newest first, through up to 15 small tables per level, and then
descended one table per level and the segment's own.

| Option | Outcome |
|---|---|
| One merged table per date | One read, but only for closed days, and a second structure beside the tree. Not built |
| Rebuild a cumulative table whenever a child completes | Eight times the writes per level. Not built |
| Filters in memory for the small tables | Memory that grows beyond the window. Not built |
| **Entries name the block** | No descent. A table of level L omits the 4 (L - 1) bits of its partition, which are exactly the extra bits that its block numbers need, so an entry stays 8 bytes |
| **A search by date runs oldest first** | The oldest tables are the largest, so a random hit needs 1 to 9 on average at any size. It also makes the answer for a reused reference stable. An absent reference still reads every table |

Together: 234 us at 1 million and 258 us at 100 million. I did not measure the two apart. Cold reads also skip readahead, which is 8 MB on
this disk; p99 was 29 ms before and 26 ms after in single runs on a shared host, so no gain was shown.

## Overload

Batching the retries, as planned above, would still have retried queries that were merely queued. `Read` is now a stream with a window of 1,024
queries, which a query occupies until it is answered, even after its attempt has timed out, and timeouts follow the latency. Offered 40,000/s,
35,700/s completed. Answers return separately, so a slow query no longer delays its batch.

The write path had the same failure. A fill that fell behind a 5 s window made every transfer an old one. Each batch queued up to 1,024
lookups, the queue of 16,384 refused some of each, every batch was retried, and the cluster refused 4.9 million lookups in 90 s. A batch now
runs 32 at a time. The scenario `many_old_batches_are_answered_without_overload` covers it; I did not repeat the real run.

From SeaweedFS, a lookup takes about five requests and 1.5 ms of the replica's CPU. Capacity was 1,300 to 1,900/s with 24 threads and 2,500/s with 64.

## The catalog

It held every segment in memory, and a start verified three MACs per segment: 8.6 GB after ten years. A sorted file with a binary search would
need the running minimum of `created_at` from the end, which changes with every append. Pages of 256 evicted segments form a tree instead, whose
entries carry their time range. The file is rewritten at each fold, so it stays under a few thousand records. The price is that one lost
page is a gap of at least 256 segments. A search compares a loss counter before and after, or a page lost in between would look like an absence.

## Leaf blocks without zstd

zstd on the blocks was 7% of a replica's samples at 450,000 transfers/s, and 0.76 cores of seven replicas at 200,000/s. A leaf is now stored as the
fields that differ from its predecessor's. An index with empty payloads takes 54 bytes per transfer. I did not time the encoder by itself.
Uploads also hashed the log's frames twice, and now do so once. Sealing and snapshot builds start after a random delay of up to half their
interval, so that a majority is not slow at once; its effect on latency was not measured by itself.
