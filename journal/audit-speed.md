# The speed of auditing one directory

## Problem

One directory took 623,000 transfers/s against a goal of 1,000,000, while three at once took 1,065,000. So one thread was the limit.

`perf` on 5 million transfers showed 1.18 us per transfer on the executing thread, and a stall of over a second:

| Share of that thread | Work |
|---|---|
| 33% | Leaf and node hashes |
| 10% | Encoding leaves |
| 9% | Reading and checksumming the log |
| 6% | Waking pool threads |
| 4% | Freeing batches |
| The stall | A snapshot that compacted took 1.85 s, and the next one waited for it |

## Changes

The first four were measured only together, on one directory: from 650,000 to 740,000 transfers/s to 1,090,000 and 1,230,000.

| Change | Why it is safe, or what it saves |
|---|---|
| The pool encodes and hashes the leaves from the frame's *stated* results | Execution must give exactly those results, so the leaves are the same |
| A thread reads the log, wakes the pool, and frees used records | |
| Up to six snapshot builds queue | Each keeps its references in memory meanwhile |
| New stored references take effect with the first record that was looked up in them | Before, the executing thread repeated the lookups of 96 frames after each snapshot |
| Prefetch each transfer's account names | Samples in the account hash fell from 353 to 100, and those in the caller rose from 88 to 206 |
| Hash the stored snapshot's pieces on the pool | They took 0.45 s on one thread at the end |

The executing thread now takes 0.8 us per transfer, of which 0.2 us are inner tree nodes. Those could move to the pool too.

## A wrong guess

Later runs gave only 600,000 to 700,000/s, with the executing thread idle half the time. I suspected that woken pool threads preempted it,
and gave them `SCHED_BATCH`: no change. A window of 512 records gave 740,000 to 790,000/s and 1.5 GB of memory. Then `/proc/stat` showed that another job
was using 24 cores. Both changes were dropped.

## The first result

Two idle machines gave medians of 1,056,000/s and 965,000/s, so the goal was reached without margin. A window of 256 records was
tried once more, but other work disturbed that comparison too.

## A margin

On 10 million transfers the same code took 11.4 s (879,000/s). The executing thread took 8.8 s, with inner nodes and cache misses on the
account names at the top of its profile. The snapshot builder took 5.3 s in bursts, and the checks of derived files 0.75 s at the end.

I had begun to compact on eight threads when the snapshot format changed to one small compaction per snapshot, so that plan was dropped.
The code below it, on a new ledger, already gave 1,544,000/s. I did not separate the format's share of that from the host's varying speed.

Each row adds one change to the row above. The ledger has 10,020,000 `xml` transfers, 34 to a signature, and one replica, to fit the disk.
The five builds ran alternately, three times each, on 32 idle cores with the files cached.

| Change | Transfers/s, median (worst) | Its own gain | Why |
|---|---|---|---|
| None | 1,544,000 (1,520,000) | | |
| The pool also hashes the complete subtrees of each frame (`hash_range`) | 1,810,000 (1,668,000) | 17% | Execution copies the nodes, and hashes at most one per level and frame |
| The pool copies each batch without its payloads | 2,038,000 (1,966,000) | 13% | The names of two transfers lay 1 KB apart, in another core's cache. Now they are adjacent |
| Derived files are hashed during the replay, on a quarter of the cores | 2,059,000 (2,047,000) | 1%, within the noise | I expected 10%. It stays, because peak memory fell from 886 to 390 MB |
| Certificate checks go to the pool in groups of 16 | 2,404,000 (2,355,000) | 17% | Each wake-up of a pool thread cost the executing thread a system call and an interrupt |

Execution has one implementation, as before. It is still the limit: the pool uses about 13 of the 32 cores. The next candidates
are the hashes of account names and keys, and the growth of each new reference table.

On 5 million transfers of three replicas, 60 to a signature, the four changes together gave 2,055,000/s (2,023,000) against 1,306,000/s (1,274,000).
One run with a cold page cache gave 1,362,000/s; I did not profile it. With seven replicas and only 2 million transfers, a run
takes 1.4 s and gave 1,430,000/s (1,242,000, the first and cold run).
