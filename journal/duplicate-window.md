# The duplicate window on disk

## Problem

Five days at 25,000 transfers/s are 10.8 billion references. Nearly every lookup is for an absent key, and memory may grow by at
most 3 bytes per reference. The host may edit the files, and must not be able to hide a reference. A snapshot must cover the
window with a digest that all replicas compute alike, in pieces that rarely change.

## Options

| Option | Why not |
|---|---|
| One run per snapshot, never merged | 27,000 filter probes per lookup at full size |
| Unmerged runs and one global cuckoo filter from fingerprint to run | 15 bits for the run alone exceed the budget with any useful fingerprint, and each start would rebuild it |
| Runs merged by size tier over the whole key space | A merge grows with the window, to hundreds of GB, and a snapshot's digest would wait for it |
| RocksDB | Measured below |
| **Runs in a tree over key prefixes** | Chosen. Each compaction reads 8 runs and writes 8 of the same size |

The first three were rejected by calculation and not built.

A Bloom filter says only that a run may hold a key, and needs a block index beside it. Since keys are hashes and runs are sorted,
an array of 16-bit fingerprints in record order with one 32-bit offset per 16 records gives the exact position for 18 bits per
record. A SHA-256 per 128 records adds 2 bits, and makes the filter the trust anchor of its run.

## RocksDB against the run tree

`reference_benchmark --tables 64`: 25.6 million random records in tables of 400,000, with the files in the page cache, while other
builds ran. Times are CPU time of all threads. RocksDB 7.8 got its best case: each table ingested as a sorted file, no compression,
a 16-bit Bloom filter, all filters in memory, and `MultiGet` of 512 keys. Compactions finished before the next table.

| | Runs | Insert, us | Bytes written | Absent key, us | Present key, us | Memory, bytes |
|---|---|---|---|---|---|---|
| Run tree | 4 | 0.57 to 0.79 | 85 | 0.42 to 0.62 | 10.5 to 14.0 | 2.50 |
| RocksDB, levelled | 2 | 3.09 to 3.29 | 259 to 262 | 1.19 to 1.37 | 13.7 to 15.7 | 2.19 |
| RocksDB, universal with 12 files | 3 | 1.40 to 1.44 | 129 | 0.95 to 1.38 | 9.5 to 13.1 | 2.19 |

The run tree's figures include SHA-256 of all that it reads and writes; RocksDB's include only CRC32C. RocksDB needs less memory and
is as fast for present keys. It would still have needed a second, deterministic representation for the snapshot digest and for
checking against edits, and it does not run on the simulator's file system without an adapter.

The variant is in commits cf37cf3 (levelled) and eef24ac (universal). Commit af45a1a removes it.

## Lookups ahead of execution

The pool job that compresses a frame (leader) or verifies it (follower) also looks up its references, in an immutable tree. If a
snapshot replaces the tree before the frame executes, the job runs again. Repeating the lookup on the replica thread would be
simpler, but its read errors would then be indistinguishable from an invalid frame, and the follower would blame the leader.

## Huge pages for the filters

With 118 million references in a cluster, the filter probes took a quarter of a replica's CPU time, most of it on the instructions
after prefetches. The filters now live in 32 KiB chunks from a pool of transparent huge pages. In `reference_benchmark --tables 250`,
with both versions running at once on a host with a load average of 60, 25 passes over a million absent keys gave:

| | Median | Range | Loading all filters |
|---|---|---|---|
| Heap | 1.14 us | 0.81 to 1.91 us | 0.44 s |
| Huge pages | 0.81 us | 0.69 to 1.16 us | 0.82 s |

The first trial, with huge pages for the whole heap, showed 1.20 against 0.53 us; that was mostly noise. Two single passes with the
pool at 48 million references showed no gain. jemalloc in the replica changed neither its memory (870 to 1,050 MB against 940 to
1,010 MB) nor its CPU time per transfer, in one run each.

## A start without the filters

A start hashed every filter on one thread: 0.8 s per 100 million references, and 90 s for a full window.

| Option | Outcome |
|---|---|
| Map the filters | The host can change a mapped page after its check, and so hide a reference. Rejected |
| Load each filter at its first use | Alone it gains nothing: replaying 400,000 entries touches every run |
| **That, and a replay without lookups** | Chosen. A certified root confirms that a reference was new. Only the uncommitted frames are looked up, by a job, before the replica co-signs |

Restarts took 0.54 s at 10 million and 0.82 s at 100 million, and 1.45 s at 1 million, where the log after the snapshot was presumably longest.
New transfers still need the filters, which eight threads load at 0.35 to 0.42 s of CPU time per 100 million.

## Repair

A corrupt run stopped the replica. Now the lookup fails, the frame waits, and the piece is fetched by its digest from any peer. Four cases
needed more:

- The peers may have compacted the piece away, while their snapshot is not beyond this replica's log, so it cannot be installed. The replica then
  adopts it as the result of its queued builds.
- A retry in the log needs its run during the replay, when no peer is connected. I thought that too rare to handle, and the fault suite hit it within half an
  hour. The log now ends there, as at a damaged frame.
- Before the first certified snapshot no peer announces anything, so the repair had no source (simulator seed 8291).
- The peers' snapshot point can be in the log but uncommitted here, behind the frame that needs the run. Lookups then use that snapshot's runs until it
  commits, and reads by reference are refused meanwhile. I had foreseen this and judged it too rare; seed 17935 at d845aeb hit it. The first fix had two
  faults, found by reading it: after a restart, the check of the replayed frames found their own references in those runs and stopped the replica as
  forged, and a rollback below the snapshot point kept the runs. Installing the snapshot instead would leave the lookups alone, but drops co-signed
  entries within their term, which the spec forbids. Scenario `repair_uses_snapshot_that_is_uncommitted_in_own_log`.

## The other 1.8 bytes per reference

Memory grew by 4.3 bytes per reference, of which the filters were 2.5. The rest was not per reference. jemalloc's statistics showed 200 to 330 MB
allocated throughout, and it returns an arena's free pages only when a thread uses that arena again. Resident memory of a follower
in the last third of a fill of 6 million transfers, one run each:

| Setting | MB |
|---|---|
| Default | 519, and 630 to 760 without the filters between 12 and 40 million |
| `background_thread:true` (chosen) | 383 to 404, and about 400 through 19 million |
| That, with `narenas:4,oversize_threshold:0` | 359 to 389, with a third fewer page faults |
| `narenas:1,oversize_threshold:0` | 298 to 321 |

Fewer arenas would share locks between background threads and the write path, which I did not measure. Building reference tables also no longer
fills the cache of manifests. The growth is now 2.7 bytes.

## Sorting

Keys are hashes, so a counting sort on their top bits replaced `stable_sort`. `reference_benchmark --tables 32`, three alternating runs on tmpfs:
0.43 to 0.49 us of CPU per inserted reference before, and 0.30 to 0.32 after.

## Compaction without bursts, and a sharper filter

Runs of 60 s at 250,000/s degraded although runs of 8 s did not, and a history of 100 million cost 37% of the throughput. The disk's counters showed
both causes. Every eighth snapshot, seven replicas each read and wrote 128 MB at once, on a disk that sustained 760 MB/s under fio; from the 64th,
eight such compactions followed each other. And one key in 370 was a false positive, which a pool job read from that busy disk: up to 5,000 reads/s.

| Change | Its own effect |
|---|---|
| Each snapshot compacts one child range per level, in turn | At 250,000/s the disk reads 60 to 220 MB/s and a write takes 0.2 to 1.1 ms. Before, it took up to 4.6 ms during compactions |
| 4-bit counts for 16 slots per bucket of 64 records, and blocks of 256 | A false positive per 16,000 probes instead of 4,096, in 2.31 bytes instead of 2.5. A present key takes 16.5 us instead of 11.4 |
| The probes of 16 keys are prefetched together | With the previous row, 40 ns per probe instead of 79 |
| A piece's digest is that of its block digests, hashed 16 at a time; the sort first partitions by 256 KiB | Records were hashed twice. With both, an insert takes 0.25 and 0.28 us against 0.37 and 0.50 (`--tables 100`, alternating) |
| After a snapshot, a follower repeats only the lookups of its queued frames | It had decompressed and verified up to 32 frames again. Not measured alone |

My first schedule froze a node's 8 runs and moved one child per snapshot while new runs piled up behind them. That was as smooth, but a key
probed 20 runs at 48 million references instead of 8, and an absent key took 0.78 us against 0.63. In the chosen schedule a new run joins at the next child, and
a level starts at 4 runs. The price is dead records: a run stays until its last child has moved, which adds about 12 runs at 100 million.
With 48 records per bucket and chunks of 32 KiB, memory grew by 3.0 bytes per reference, so buckets became larger and chunks smaller.

I guessed that a probe is bound by TLB misses, and interleaved buckets and fingerprints so that it touches one page. An absent key took 0.41, 0.64 and 0.41 us
against 0.37, 0.39 and 0.42, so that was dropped. The samples are on the loads that follow the prefetches: about 20 ns per cache miss.

Together, on one contended host at 200,000/s, p50 fell from 108 to 58 ms. On another machine, 60 s at 200,000/s went from 405,000 refused transfers to 65,000;
both runs met a period in which the disk itself slowed ([write-path-cost.md](write-path-cost.md)).

## A window of a billion references

`old_ledger.py window`, on a host with a load average of 70 to 110. A profile at 400 million showed 2 us per transfer in the probes, a third of it while following pointers from the tree's
nodes to the filters. Commit a34ba69 indexed the nodes densely and prefetched each step, and 22d6722 removes that.

| | CPU per transfer, empty and full, us | Throughput of full against empty, by run | Restart, s | Absent key at 200 million, us |
|---|---|---|---|---|
| Without | 18.3, 22.8 | 73%, 134%, 79% | 4.6 (7.0) | 0.93, 1.04 |
| With | 18.8, 24.4 | 82%, 74%, 93% | 4.5 (4.6) | 0.89, 1.31 |

The second row also has other changes of that half hour. No thread was a quarter busy, so latency bounded the rate. A frame's preparation took 33 to 40 ms instead of 16 to 18. The likely cause,
not isolated, is false positives: with about 19 probes, one key in 850 reads a block from the busy disk. A wider fingerprint would cost another byte per reference and a new snapshot format.

On an idle host, ba6caf6 (without the prefetch) completed 597,100, 596,400 and 597,800 of 600,000 transfers/s with the full window, and 570,600, 599,000 and 599,000 when empty.
The offered rate bounded both. CPU per transfer was 18.4 us against 14.8, and a restart took 2.4 (2.5) s. The synthesizer ran with 16 threads.
Offered 1,200,000/s for 5 s on a busier host, eb0937c completed 407,200, 464,100 and 433,200 against 438,700, 447,700 and 465,600, at 17.9 us against 13.7.

## Known limits

- Record keys are unkeyed hashes, because all replicas must agree on them. A member that grinds references can crowd one bucket,
  which makes the scan of that bucket linear, or one subtree, which makes its runs larger.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### The duplicate window

References since the last snapshot are in a hash table. Each snapshot writes that table as one run. Runs form a tree over
key prefixes: with each snapshot, every level merges the records of one child range, in turn, into one run of the next level.
So runs have about the same size, and a snapshot reads and writes one run per level. A run is deleted once all of its records have expired;
until then, the runs can take up to twice the space of the retained references. Keys are unkeyed hashes, since all replicas must agree on them, so a member
that searches for references with one prefix can slow the lookups of that prefix.

Only the filters are in memory, at 2.5 bytes per reference. Pool threads probe them ahead of execution, and read one block
for a retry. The filter is checked against the manifest when it is loaded and each block against the filter when it is
read, so an edited file causes an error and never a missed duplicate.

A start does not wait for the filters. Eight threads load them in the background, and a lookup loads any that it needs sooner.
A snapshot that is installed meanwhile keeps the filters that are already loaded.
The replay of the log takes a reference as new where the stored result says so, which the certified root then confirms; only a frame
with a retry or a duplicate is looked up. The uncommitted frames are looked up afterwards, before the replica co-signs anything.

New transfers do need the filters, so a replica keeps up with a high rate only once they are loaded: 250 MB per 100 million references,
at the speed of the disk or of about 1 GB/s per thread. With a full window of 27 GB, that is 3 s from the page cache and 27 s from a disk
of 1 GB/s (extrapolated).
