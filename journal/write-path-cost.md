# Lowering the write path's CPU cost

## Problem

After [throughput.md](throughput.md), 250,000/s had a p99 of 266 ms, and 25,000/s for 60 s had 62 ms, which was worse than the baseline.
Even 25,000/s used 14 of 32 cores. Two things were wrong with the earlier picture.

- **The host gives about 24 cores, not 32.** Its kernel packs runnable threads onto fewer virtual CPUs, so threads wait while cores idle.
  Pinning each replica to its own cores changed nothing (p50 124 ms against 123 at 200,000/s). Above about 21 busy cores,
  each further core adds about 8 ms to p99.
- **Overhead expands to fill the machine.** Lower latency means more batches, barriers and checkpoints, and each message costs several
  wakeups of about 30 us. So a saving shows up as latency, and the CPU total hardly moves.

With pacing of 40 ms, checkpoints of 10 ms and no reads, 250,000/s took 20 cores, or 80 us per transfer. The rest is per-message cost.

Figures are single runs of 5 to 9 s unless stated. The same binary needed up to 1.5 times the CPU from one minute to the next, so
the cores of the affected threads are the evidence, and latencies only support it.

## Changes

| Change | Its own effect |
|---|---|
| TLS over our own buffers, so that one system call moves 256 KiB; small messages leave on the sender's thread | At 200,000/s the transport fell from 2.9 to 1.9 cores, and the replica threads rose by 0.6. One hop less in each direction |
| Whole files of 512 KiB or more are written with `O_DIRECT`, one block at a time | Sealing and snapshots fell from 1.66 to 1.07 cores: growing the page cache cost 1.1 ns per byte |
| A batch interval of at least 12 ms, and no wait from 256 KiB, instead of the congestion factor | With a generator that sleeps at least 0.5 ms, at 200,000/s p50 fell from 97 to 62 ms. At 25,000/s, 16.1 cores became 11.3 (with 10 ms). The old rule fed back: latency tripled the interval, and batches of 1,024 took 17 ms in the client |
| The client encodes a transfer on the submitting thread | Validation and copying in the client's thread fell from 0.38 to 0.11 cores, and the generator rose by 0.15. The total did not move measurably |
| Payloads hashed 16 at a time (intel-ipsec-mb) | 289 ns per KiB instead of 721. The followers' hashing fell only from 1.42 to 1.23 cores, since hyperthreads share the vector units. No gain below 256 bytes. 2.8 million digests on seven code paths agreed with OpenSSL |
| Concurrent reads of one process go to one replica, 512 at a time | Barriers are all-to-all, so reads spread over seven replicas cost 21,000 messages/s. The followers' transport fell from 1.8 cores at 150,000/s to 1.14 at 200,000/s. Independent processes do not share barriers in this way |
| Reads on a stream instead of a call each | Not measured alone. With the previous row, the reads' p99 at 19,000 reads/s fell from over 120 ms to 4 to 6 ms |
| One RPC thread, and a trace streamer that does not wait inside gRPC | 2.8 to 1.7 cores and 40,000 fewer context switches per second. gRPC wakes another waiting thread after every event to take over the polling |
| Leaf blocks encoded field by field instead of with zstd | Indexing fell from 1.9 to 1.35 cores at 250,000/s |
| A cheaper load generator | 1.64 to 1.28 cores |
| The log thread is woken only for a checkpoint or 1 MiB | 2,600 jobs became 1,000, for the same CPU |
| Checkpoints every 6 ms instead of 4 | 1.1 cores less with 7 ms, at the same p50 |
| Voters are connected one at a time; the benchmark connects its readers first | Removed a burst of 240 TLS handshakes, which had put one second's p99 at 106 ms against 34 to 43 |

## Alternating runs on an idle machine

250,000/s for 9 s, three rounds, before the changes to reads, the RPC thread, leaf blocks and the generator. Batch interval 15 ms.

| Variant | p50 ms | p99 ms | Cores |
|---|---|---|---|
| Background threads in `SCHED_IDLE`, default time slices | 49, 45, 41 | 93, 87, 86 | 24.5 |
| In `SCHED_BATCH` | 65, 50, 44 | 128, 98, 88 | 24.4 |
| `SCHED_IDLE` and short time slices | 54, 42, 38 | 102, 78, 71 | 25.3 |
| One RPC thread | 50, 39, 39 | 95, 80, 78 | 24.3 |
| Batches from 128 KiB, frames of 256 KiB | 59, 47, 45 | 126, 91, 83 | 25.1 |
| No pause between read barriers (the others had 8 ms) | 50, 47, 49 | 94, 86, 124 | 25.0 |
| No reads | 30, 28, 28 | 55, 50, 53 | 20.5 |

That explained the reads: 5% of the requests cost four cores, in about 13 wakeups per call.

## Not adopted

| Idea | Result |
|---|---|
| `SCHED_IDLE` for background work | About 10% of p50, but another process could starve snapshots, which stops the log. Those threads have nice 8 instead |
| A pause between read barriers | 0.4 cores, but 16 closed-loop readers would wait 8 ms instead of 0.5 |
| The log with `O_DIRECT` (commit `59600e9`) | `xml` at 200,000/s: 0.56 against 0.58 cores, and a sync of 2.1 ms against 1.8. `random` at 160,000/s: p99 134, 129 and 3,326 ms against 99, 163 and 99 |
| Huge pages for the heap, fewer arenas, no eager purging | 19.6 to 19.7 cores against 19.8 to 20.0. Huge pages alone stalled once for 1 s |
| gRPC without bandwidth probes | 22.1 cores against 22.3 |
| Fewer uncommitted entries, for fairness under overload | The others' p99 was 99, 95 and 106 ms with 16,000, 10,000 and 7,000, and goodput fell by a fifth at 7,000 |
| A faster Ed25519 | Debian 12 has no C library with batch verification or precomputed keys. libsodium takes 53 us on an idle core and about 75 under load. Side by side it took 68 us, Crypto++ 57 and libdecaf 71; a sixth is not worth other rules of validity |
| One thread polls gRPC for a client process (commit `622a301`) | On a contended host a response took 4.9 ms from the leader's write to the client, against 0.5 ms for a request, since gRPC hands the polling to another thread after each event. But the one thread spent 0.7 to 0.8 cores, mostly on wakeups: at 330,000/s p50 was 30, 49 and 45 ms against 29, 38 and 45, and the reads' p99 was up to twice as high. With 2,000 connections p50 rose from 213 to 631 ms |
| Frames reuse the client's compressed bytes for batches of 64 KiB or more (commit `0d074fb`) | At 200,000/s the leader's pool fell from 0.65 to 0.34 cores and the followers' rose by 0.1; p99 was 44, 38 and 43 ms against 57, 42 and 39. Every replica and auditor would have to decode, for ten years, zstd frames that a member crafted |
| Two RPC threads | No difference beyond the noise at 300,000/s. Three took 2,000 connections from 336 to 299 ms, for 2 more cores |

## What remains

Cores at 200,000/s, before the last two changes to leaf blocks and the generator, of 21.7:

| Cores | Work |
|---|---|
| 5.0 | Load generator and client library, which share the host |
| 5.1 | Pool: zstd 1.4, signatures 1.35, hashes 1.2 |
| 3.7 | Replica threads, of which the leader's 0.67 is the busiest serial lane |
| 2.5 | The replicas' gRPC and intake |
| 2.5 | Indexing, sealing and snapshots |
| 1.4 | Peer transport |
| 0.8 | Log and signer |

No row is more than twice its idle-core minimum, and a busy core is 1.5 times slower than an idle one. The next gains would need a
client protocol without gRPC, or batch verification of signatures, which is also the limit with one signature per transfer: 175,000
verifications a second take 14 of the cores.

## Runs of 60 s are still slow

All of the above rests on runs of under 10 s, which was a mistake: 200,000/s has a p99 of 42 ms for 8 s, but over 60 s, 250,000/s completed only
224,000/s, and 175,000/s had a p99 of 71 ms in the first round and seconds in the later ones. The busiest member's client fills its queue and refuses transfers.

One such run at 250,000/s on a second machine, against a run of 8 s there:

| | 8 s | 60 s |
|---|---|---|
| Cores | 23.3 | 21.9, and 1.0 taken by other tenants |
| Log sync, signer sync | 2.2 ms, 1.0 ms | 6.1 ms, 3.6 ms |
| Pool job | 1.4 ms | 2.7 ms, for less CPU in all |
| Snapshot lane | 0.4 cores | 0.8 cores, with compaction |

The seven replicas wrote 600 MB/s to the one disk, and the share of time with a task stalled on I/O rose from 4% to over 20% after 15 s. So the limit is
waiting for that disk, not CPU. Seven machines with a disk each receipt all of 200,000/s for 60 s.

I guessed that the pool waits for the filters' false positives, since `O_DIRECT` keeps reference runs out of the page cache. Writing the runs through
the cache gave 200,000/s instead of 237,000/s in one run each, with slower syncs, so it was not kept; the load generator was also starved in that run.
Whether the host throttles the disk or compaction's bursts delay the syncs is not known. The next steps are fio for 60 s, and separate disks for the logs.
