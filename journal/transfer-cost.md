# The cost of one transfer on each replica

**Problem.** On three sites with AVX2 processors, a replica spent 28 us per further `bank` transfer. The `pool` threads had 20, with 7.6 for the additions of Ed25519. The serial `replica` thread had 4, and saturated first.
The goals were 12 and 2 us, and no stall above 2 ms. **Neither cost goal was reached, and the stalls were measured only for one index.**

Unless a row says otherwise, the figures are from one virtual machine (AMD EPYC, family 26) with a load average of 40 to 180 and no instruction counters. Equal programs differed by up to 40% between runs.

## What the profile showed

The replica thread's time is cache and TLB misses, not instructions. `_Hash_bytes` and the table of digests looked like hashing, but were the first reads of batches that another core had parsed.
A payment with an identity also probes about 12 random addresses: 4 in the matching horizon, 2 permanent keys, its reference, its stream, and 2 for each account.

## Changes

| Change | Gain by itself |
|---|---|
| The AVX2 backend multiplies 51-bit limbs with fused multiply-adds: about 145 operations instead of 260 | The additions of a signature, in three alternating runs: minima of 2.9 to 3.3 us, then 1.8 to 2.2. A whole check in groups of 32, in three pairs: 4.2, 5.2 and 5.1 us, then 4.1, 3.0 and 4.1. It was not timed on a processor without AVX-512 |
| Index shards double at load factors from 5/16 to 10/16, instead of all at 1/2 | The slowest 40,000 of 1.6 million inserts: 5.5 to 8.2 ms, then 1.8 to 2.6. The total is the same. Three runs |
| An append prefetches 256 bytes ahead | Execution: 2.10 to 1.91 us for `bank`, and 1.57 to 1.40 for `batched`, alternating by frame |
| Streams are prefetched, and an empty set of flag keys is not probed | Not measured apart. See the totals |
| The pool summarizes a frame's batches for its observers. Submissions and open batches are prefetched in groups. Sent positions are indexed only on demand | Not measured apart. See the totals |
| jemalloc keeps freed blocks of 8 MiB or more until they decay | Page faults of the snapshot threads of three replicas at 90,000/s: 31,000/s, then 14,000. Peak memory rose by 80 MB. One run each |
| Prefaulting continues into the next region of huge pages | Not measured. Before, each 64 MiB began with up to 100 ms in which the replica thread faulted its own pages |

Totals of the replica thread, in us per transfer, from one profile each of three local replicas at 24,000/s. Each is the origin of a third, and the second build also has other changes, to peers and clients.

| Functions | Before | After |
|---|---|---|
| Execution and its tables | 2.9 | 2.5 |
| Admission, queues and open batches | 2.9 | 2.0 |

`frame_benchmark` shows less: 1.9 to 2.3 us for `bank`, then 1.5 to 2.1, and no gain for `batched`. It reports medians, which used to omit the growth of the indexes, and now include it.

### The multiplication

The bounds are in `ed25519_avx2.cc`. Only the product changed, and it keeps its type, so the point formulas and the acceptance rules are the same code. The backend now also requires FMA.
It depends on no rounding mode, which `AcceptsInEveryRoundingMode` tests. A one-off program compared 16 million products of extreme and random limbs with the scalar ones, a quarter in each mode.
All agreed, and the limbs were between 1.0 and 223.8 units, against bounds of 0 and 251. No second reader has checked the argument, and the differential fuzzer has not run for an hour again.

Accumulating the high parts inside the multiply-adds would save a fifth, but five products overflow the range in which doubles are multiples of 2^51.
Larger tables would save up to 16 of the 56 terms, for 2.4 MB per key and 50 MB for the base point; [they gained nothing before](signature-tables.md).

## What failed

| Attempt | Result |
|---|---|
| A software pipeline, with prefetches 1, 3 or 8 transfers ahead, instead of groups of 32 | 2.00, 2.10 and 2.05 us against 2.04. It was on main from 28f02e2b. The samples are on the prefetch instructions themselves, probably for their page walks |
| Groups of 8 or 128 | The same; 17% slower |
| Prefetching the second cache line of a probe, or all shard headers | Within 5% |
| Padding short SHA-256 messages, to skip `SHA256_Final` | 5 to 20 ns of 70 to 250, or about 0.1 us per transfer. Not kept |
| A hash set instead of a tree for the sent positions | It still took 1.7% of the replica thread |

Comparing two programs showed nothing on this host. Switching the variant at random for each frame, within one process, resolved about 3%.

## Suspicions that were wrong or are unproven

- **Lanes are full.** They share one signature's terms, and the squarings of the shared inversion were 5% of the additions.
- **No repeated verification was found** in the code. A block is verified on arrival, and its frame reuses the batches.
- **`history` threads zero pages on purpose.** They prefault the tables, which grow until the matching horizon holds 4 million entries. Background threads already had a sixth of the weight.
- **Polls reach `history` for two reasons.** A reference that is not in memory needs a probe of the stored keys. And `frame_cache_bytes` holds only about a second at 70,000/s, which a backlog exceeds.
- **The peak in second 7 is not explained.** Three indexes doubled at the same transfer, 262,144 after a snapshot point, which staggering ends. But the profile of that second also has a snapshot build of 0.8 CPU-seconds, the profiler stopped then, and most runs peaked in other seconds.

## Open

| Cost | Share | Option |
|---|---|---|
| Copying a frame's blocks together | 4% of the replica thread | Copy them in the frame's pool job |
| The node-based maps of open batches, replays and fair queues | 6% of it | Flat tables with a repeatable order |
| Execution | 1.4 to 2.5 us, so `batched` with identities needs 0.6 to 1 core of one thread at 400,000/s | Index the matching horizon on another thread |
| SHA-256 and zstd | 2.8 and 1.9 us of the pool on three sites | Two short messages at a time, for an estimated 0.6 us |
| [Key levels without filters](permanent-key-store.md) | 170 us per payment, unchanged | Direct reads, submitted together |
