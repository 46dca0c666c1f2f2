# One batching interval, and fewer handoffs

## Problem

On [three sites](three-sites.md), the replica thread used 0.3 cores at 1,000 `bank` transfers/s and 0.6 at 25,000/s, so much of its cost was per event.
Each origin closed a shared block every 3 ms at any rate, and each block and checkpoint costs every replica packets, wakeups and a job. The intervals grew only above
75,000 entries/s, which was beyond the capacity. With a fixed 8 ms, a replica needed about 0.3 cores less at 50,000/s, and the p50 rose by 3 to 7 ms.

In a follower's profile on one host at 8,000/s, the thread spent 21% on sends, 16% on sleeping and waking, 8% on submitting jobs and 13% on appending frames.

## Design

| Change | Commit |
|---|---|
| `BatchingInterval` is 3 ms, plus 1 ms per 25,000 batches/s. It counts batches and not entries, so `batched` keeps its interval. Groups, blocks, checkpoints and the origin's window use it | 064f1179 |
| While a group or frame is open, an RPC thread's batches do not wake the replica thread. The interval's end follows them in the queue, so none is left for the next interval | 94d39470, bbd73aea |
| A follower verifies the leader's own block of a compact frame on several threads, as it already did for whole frames | 064f1179 |
| The pool frees a frame's groups, and the leader reads no batch to find stale lookups if none has a lookup | After bbd73aea |

## Measured

Commit bbd73aea with `benchmarks/sites.py --one-host`: seven replicas on an otherwise idle host of 32 virtual cores, 20,000 `bank` transfers/s with reads, 100,000 accounts.
Three alternating runs of 6 s, with settings that turned each change off. Cores are the sum over seven replicas, and times are ms of the worst site.
In the first run, the host's cores often waited for other tenants.

| Variant | Cores of `replica` | With `pool`, `transport`, `rpc`, `log` and `signer` | A follower's peer packets/s | p50 | p99 |
|---|---|---|---|---|---|
| A fixed 3 ms | 3.05, 3.36, 3.35 | 11.4, 12.0, 12.1 | 2,270 to 2,330 | 41, 27, 25 | 102, 45, 43 |
| The growing interval, here about 3.75 ms | 2.91, 3.08, 2.91 | 11.3, 11.5, 10.9 | 1,930 to 1,980 | 37, 29, 25 | 73, 64, 33 |
| **That, with deferred wakeups** | 2.82, 2.80, 2.73 | 11.0, 10.7, 10.3 | 1,890 to 1,980 | 36, 26, 24 | 88, 40, 34 |
| That, with about 7 ms, the interval of 100,000/s | 2.24, 2.20, 2.15 | 9.2, 8.8, 8.5 | 1,310 to 1,320 | 31, 29, 28 | 49, 39, 37 |

By the medians, the interval saves 0.11 cores per replica at this rate, and the deferral 0.09. The interval of 7 ms saves 0.46 against 3 ms with the deferral included, and
costs about 3 ms of p50. The differences in p99 are within the noise. Rates above 20,000/s, low rates and `batched` were not compared in this way; below 6,250 batches/s the interval is unchanged.

On three sites, a steeper growth of 1 ms per 10,000 batches/s gained nothing in one comparison, so the default stayed.

The design's last two rows were not measured alone. The functions of the last were 1.5% of the leader's replica thread at 70,000/s.

## Built and removed

| Option | Result |
|---|---|
| The replica thread polls for 200 us before it sleeps (94d39470) | On three sites it used 0.67 to 0.70 cores instead of 0.44 to 0.48 at 25,000/s, and no stage was faster. Those single runs had up to 5 stolen cores, so quiet machines might differ |
| Verification and the later stages take turns on the pool (1eb4ce34) | It should have saved a transfer from waiting behind one burst of signatures three times. In the simulator's overload, the small member's worst wait rose from 411 to 802 ms to 560 to 900, in nine seeds each. On three sites, `intake` has the same tail as the pool's stages and uses no pool, so the pool is not where they wait |
| The interval starts when the frame closes, so that its period excludes the preparation (064f1179, f867c4e2) | The first version gave a checkpoint only once per backlog of the pool. The second showed no gain, and makes more checkpoints than before at 25,000/s. It also moved two overload scenarios over their limit; see below |

## Not built

| Option | Reason |
|---|---|
| Close each block so that it arrives just before the checkpoint | The time from its close to the leader's queue varies by several milliseconds: `group_verification` alone has a p50 of 1 and a p99 of 7 to 13. With a deviation of 2 ms in an interval of 5, a normal delay leaves the phase uniform to within 9%. A late block waits a whole interval, so the p99 would not gain |
| The thread that reads a block verifies it | It also reads control messages, which would wait for milliseconds. The quotas against a bad origin would have to become thread-safe. By calculation it saves 500 wakeups a second, or 0.02 cores, since the replica thread is usually awake |
| One job for the log sync and the mark sync | The mark's write carries the trace events through `raise_mark`, which follows the log's sync. So it needs a new rule in the specification, for one pass through the replica thread of about 0.5 ms |
| Small jobs inline | A frame's preparation may read the disk, and a peer's block may take milliseconds to decompress. Only an origin's compression is safe, and it would save about 0.1 ms at low rates |
| A follower needs no pool job for a frame of verified blocks | That job also probes the permanent keys and hashes the leaves, which need the frame's results |

## Wrong guesses

**BBR.** `ordering` exceeded the sum of its stages by 5 ms or more, and the machines default to BBR, which paces. I sent blocks of 8 and 30 KB every 4 ms, with bursts of three times that,
over `delay-router` with a round trip of 10 ms. BBR, CUBIC and Reno ran side by side, and had the same delay above the minimum:

| The router | p99 of all three, ms |
|---|---|
| Runs freely | 0.7 to 1.1 |
| Is stopped a fifth of the time, for a mean of 1 ms | 5.1 to 6.7 |
| The same, for 4 ms | 14.3 to 15.8 |

So a router that is sometimes not running explains such a gap, and no socket option was changed. This was not repeated on separate machines.

**The overload scenarios.** I took their failures for a regression. With even seeds, `overload_keeps_goodput_and_spares_small_member` and `controlled_overload_spares_small_member`
make the small member's origin lag, and its client ignores the redirects. Then 11 of 36 further seeds exceeded the limit of 640 ms, and none did with a client that follows them.
With the earlier rule for closing frames, 3 of 24 even and odd seeds of the first did. So both pass with their own seeds by chance, and any change of timing can fail them. They are unchanged.

## What remains

A transfer still passes the replica threads about 14 times, and waits up to one interval at its origin and one at the leader. The goal of half the handoffs is not met.
