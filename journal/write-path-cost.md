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

## Runs of 60 s

All of the above rests on runs of under 10 s, which was a mistake: 200,000/s had a p99 of 42 ms for 8 s, but over 60 s, 250,000/s completed only
224,000/s. Syncs took three times as long, and pool jobs twice as long for less CPU. I first guessed that the pool waited for the filters' false positives,
wrote the reference runs through the page cache, and dropped the guess after one noisy run. It was half of the cause; bursts of compaction were the other
([duplicate-window.md](duplicate-window.md#compaction-without-bursts-and-a-sharper-filter)). With both fixed, 250,000/s completes for 60 s.

| Further change | Its own effect |
|---|---|
| The client refuses a transfer without throwing | Not measured alone. With it, the goodput under one member's overload was 315,000/s beside a peak of 338,000/s, 93%, in one run; it had been 86% |
| A client polls for the leader only if no client of its process gets receipts | 2,000 connections: p99 336 ms against 346, which is noise. I had taken the polls' handshakes for the cause |

## The limits at 250,000/s

Two remain, and both belong to the shared host. The same code, for 60 s unless stated:

| Host | Our cores | Log sync | p50 ms | p99 ms |
|---|---|---|---|---|
| Nothing else runs; threads rarely wait for a core (one run, at 38364f6) | 19.0 | 1.6 ms | 18 | 36 |
| Threads wait half as long as they run, or longer (40 s) | 23.2 | 3.3 ms | 47 | 111 |
| The same on tmpfs (20 s, another machine) | 24.3 | 1.1 ms | 45 | 123 |
| The disk slows for 10 s (50 s, that machine) | 22.3 | 3.5 ms | 54 | 5,636, with 0.9% refused |

**CPU.** The work is 76 us per transfer on an idle host, against a roofline of 44. When the host's other threads are busy the same work takes 93 us, and no
more than 24 or 25 cores are ever granted. Every hop then waits for a core. Timestamps at each stage, in ms, weighted by transfers, in a run with a p99 of 62 after signing:

| Stage | p50 | p99 | Mean in the slowest 3% |
|---|---|---|---|
| To the leader, its checks, its queue and compression | 6.5 | 18 | 13 |
| Executed on a majority | 4.8 | 12 | 8 |
| Next checkpoint and log sync | 5.3 | 22 | 15 |
| Signer sync | 1.5 | 14 | 8 |
| Co-signatures | 1.5 | 5 | 2 |
| Response to the client | 4.8 | 20 | 13 |

No stage dominates, and neither does any function. Of 20 cores at 200,000/s, zstd takes 2.2, SHA-256 and AES 3.9, Ed25519 1.9 and the kernel 4.2; our largest is the duplicate window's probes, 0.6.
Five times etcd's best within 50 ms would need 300,000 to 340,000/s, so about a quarter less work per transfer than now.

**Disk.** A transfer stores 410 bytes per replica: 228 of log, 98 of index and 84 of references. So 250,000/s writes 720 MB/s. Over 40 s, fio sustained 760 MB/s on one machine,
although its runs of 5 s reach 1,300 to 1,800. On the other, all three runs of 50 s or more met 10 to 25 s in which a write took 3 to 9 ms instead of 0.3, and the disk took
360 to 510 MB/s, after 13 to 24 GB. That is about what the log alone needs, so holding back the background writes would avoid refusals but not the latency; it was not built.
