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

## Result

Two idle machines gave medians of 1,056,000/s and 965,000/s, so the goal is reached without margin. A window of 256 records was
tried once more, but other work disturbed that comparison too. The inner tree nodes are the next thing to move.
