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
