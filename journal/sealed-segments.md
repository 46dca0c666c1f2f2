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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Life of a segment

| Step | What happens | After a crash |
|---|---|---|
| Index | Committed leaves are encoded and indexed in memory, off the replica thread | Rebuilt from the log |
| Seal | After a random delay of up to 2 s, or once the next segment is complete, the index and the manifest are written, and then a catalog record. The frames stay in the log | Repeated |
| Upload | Each archive gets the objects that it lacks, oldest segment first, and they are verified. A segment that fails is passed over until the later ones are done, or an archive returns | Repeated |
| Certify | A majority, each of which has just verified two copies, signs the segment's digest into the [certified catalog](../docs/history.md#adoption) | Repeated |
| Evict | Beyond `local_retention_bytes`, or below twice `min_available_disk_bytes` of free space, two archives are verified again, and the local files are deleted | The files are restored, and evicted again |
| Trim | Log segments go when all their entries are evicted and precede the certified snapshot. Adopted entries, and those evicted before a restart, are first verified in two archives | Repeated |
| Scrub | Every copy is read and verified, and a bad one is rewritten from a good one. A failed read moves its segment to the front | Continues at a random segment |

Each replica reads the objects back in full by itself. While one archive is down, the other still gets every segment.
You may delete `claims/` and `checks-*/`. A `.tmp` file that a crash has left in a directory archive is removed by an upload a day later.

### Lookups

| Request | Reads |
|---|---|
| Receipt by transaction ID | The manifest, unless it is in the cache of 64 MiB; one page; one or two blocks |
| By reference, inside the duplicate window | The window gives the index; then as above |
| By reference and `created_at`, past the window | One bucket in each segment whose creation times span that time, usually one or two; then the page of a match, with its blocks |
| By reference and date, past the window | One bucket in each of the largest tables of the reference tree that cover the date, oldest first, until one names the block; then as above. That is 1 to 9 buckets on average, at any size |
| An unused reference | The snapshot's [permanent keys](../docs/snapshots.md), on the local disk. No archive |
| By reference alone, past the window | Two parallel rounds, with [layouts](../docs/history.md#layouts). First the manifest and about 64 KiB of each of the largest tables, and of the segments after them. Then the manifest and the page, with its blocks (about 250 KB), of each match |
| A reference's first use | The same. No archive if the use is a checked transfer whose segment is still local |
| [`FindPayments`](../docs/api.md#findpayments) | The same tables and segments: one bucket per fingerprint, each once per call. Then the frames of each matching block |
| A page of a feed | Per segment, the manifest and the bucket of the member or account. Then the blocks that it names: from an archive, at most two reads per 16,384 entries. A segment of release 1.0.0 has no member keys, so all its blocks are read |
| Consistency proof | A page and a block at each of the two sizes, and a manifest per tree level |

A read takes the local copy, and otherwise the archive that answered last, and then the others. After a read of over 0.1 s,
the next one tries the others first. An archive that has not answered
within 0.5 s is *stalled* until its next response. Reads skip it unless it has the only readable copy, and then at most four wait for it.

Lookups run on `lookup_thread_count` threads of their own. Each caller's lookups, each of its feeds and each peer have a queue,
and the queues take turns. Up to 16,384 lookups wait, for at most 5 s; beyond that the answer is `OVERLOADED`, to the longest queue, or `UNAVAILABLE`.
A `Read` stream has at most 1,024 of them, and a submitted batch 32, so retries do not multiply the load.
Feeds that are catching up share a sixth of the threads, live feeds another sixth, and a member gets at most two of each.
Searches for payments share a third, and a caller gets at most a quarter.
While the replica's own clients have a backlog of writes, the lookups of auditors, feeds that are catching up and the backfills of peers together get half of one thread, and its own backfill builds one segment at a time.

**What an answer rests on.** The replica builds each segment from leaves that hash to a certified root, or adopts one that a majority has verified. It records the
manifest's SHA-256 in its catalog, under a MAC whose key derives from the signer's key. The manifest has the digest of every page,
bucket and run of frames, and a page has the digest of every block. So a host or an archive can withhold data but not change it.
`expired` and `unknown` are given only if the permanent keys lack the reference, or the catalog has no gap and every bucket that could hold it was read and
verified. `FindPayments` needs every bucket too. Otherwise the answer is `UNAVAILABLE`, and clients ask another replica.

### The reference tree

The tree, in `<data>/history/references/`, finds a reference without its time. A table of level 1 maps each
reference and payment key of 2,097,152 entries to its block. Each higher level covers 16 times more entries, and is split by hash
prefix into tables of the same size. Tables are stored, archived and scrubbed like segments without frames, within an eighth of
`local_retention_bytes`. A missing or unreadable table only widens the search.

### Layouts

`<data>/history/layouts/` and `references/layouts/` hold, for each evicted segment and table, the digest of its index and the offsets of its pages and of every eighth bucket.
A search therefore reads a manifest in parallel with the bytes that it authenticates. A layout is untrusted and not synced: a missing or wrong one costs one more round of reads, and is then rewritten.

### Limits

- A new replica lacks the layouts and catalog pages of adopted history. A search by reference alone takes one more round for each that it meets first.

### Sizing for ten years

| Traffic of each archive, with seven replicas | Rate |
|---|---|
| Uploads | 14 MB/s; more if replicas are behind, and upload one object at once |
| Reading back, after the upload and before the eviction | 196 MB/s |
| Scrubbing, at the default interval | 29 MB/s |
| Building the upper levels of the reference tree | up to 35 MB/s |
| A feed that is catching up | up to 60 bytes per entry of the ledger |

| Resource | Per transfer | One year | Ten years |
|---|---|---|---|
| Frames | 228 bytes | 180 TB | 1.8 PB |
| Indexes, and seven replicas' manifests | 86 bytes, and up to 32 for payment keys | 93 TB | 930 TB |
| Reference tree | Up to 40 bytes per level | 160 TB (5 levels) | 1.9 PB (6 levels) |
| **Each of the two archives** | | **430 TB** | **4.6 PB** |
| Segments and tables | | 7.9 million | 83 million |
| Catalog pages on a replica's disk, at 82 bytes each | | 0.65 GB | 6.8 GB |
| Layouts on its disk | | 7 GB | 75 GB |
| Catalog in its memory, with the cache of pages | | under 30 MB | under 30 MB |
