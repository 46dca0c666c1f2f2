# Throughput and latency of the main job

Unless a row says otherwise: one 32-core virtual machine for 7 replicas, the validator and the load generator; `xml`; single runs of
5 to 8 s. The host had other tenants, and equal runs differed by up to a factor of two in p99, so only large differences count.

## Roofline

Per transfer and replica: decompression 0.8 us, SHA-256 of the payload, digest, leaf and two tree nodes 1.5 us, execution 0.7 us,
indexing and sealing 1.2 us, the duplicate window 0.6 us. That is 4.8 us, so 34 us for seven, plus about 10 us in the client and the
leader's intake: 730,000 transfers/s on 32 cores. The virtual cores appear to be hyperthreads: under load, one Ed25519 verification took 145 us
instead of 65. At that speed the limit is about 330,000/s. The measured cost is 95 us per transfer at 250,000/s.

Each signed batch costs seven verifications, about 1 ms, plus its gRPC messages. With one signature per transfer, 25,000/s needs 17 to 25 cores.

## The baseline stopped at 171,000/s with a quarter of the CPU idle

| Guess | Test | Result |
|---|---|---|
| The disk | Job times | Wrong: a log sync took 1 to 3 ms, and `random` wrote 626 MB/s at lower latency |
| gRPC's single poller | `GRPC_POLL_STRATEGY=poll` | Unusable: no connection came up |
| One message per small batch | Grouped requests and responses, no `pending` | With one signature per transfer, 12,500/s became 13,900/s. Not the limit yet |
| The client's threads | 8 instead of 4 | No change |
| The trace's memory map blocks in the file system | Sampled kernel stacks | Wrong, but the samples showed the cause |

The leader's replica thread ran 28% of the time and waited for a core 37%: each pool thread that it woke preempted it. The
leader allowed only 8 frames of 16 batches on the pool, and that window turned once in 10 ms. The lane counters had shown it all
along: 6.5 frames per commit.

## Changes

| Change | Its own effect |
|---|---|
| Bound the leader's pipeline by bytes (6 MiB, 64 frames), with the next two rows | 156,000/s to 197,000/s of 200,000 offered; one signature each: 15,300/s to 24,800/s (a loaded host) |
| Wake one pool thread, which wakes the next | Without it: 208,000/s instead of 248,000/s; one signature each, p99 1,350 ms instead of 160 |
| Pool threads do not preempt on wakeup | Without it: p99 403 ms instead of 365, within the noise |
| Short time slices for relaying threads | p50 117 ms to 64 ms and p99 528 ms to 208 ms at 250,000/s, while the host was also getting quieter. `SCHED_IDLE` for background work gave 52 and 211, and risks starving snapshots, so it was dropped |
| Own health service | Removes 16 polling threads per replica, which used 1.6 cores in all. Part of that moved to the RPC threads |
| jemalloc in `lemarkd` | Not measured alone. glibc's allocator was 4% of the profile, and jemalloc is about 3% |
| Compress batches in the client | Seven machines: 76,000/s to 192,000/s (with the in-flight limit raised from 8 to 12 MiB). One host: 23.8 cores against 23.7, so no gain and no loss |
| Pace batches by queueing delay | Seven machines at 25,000/s: p50 45 ms to 32 ms, p99 72 ms to 49 ms. Plain depth 4 gave 41 and 57 |
| Stay connected to all voters | Seven machines, planned handover: longest wait 199 ms to 113 ms |
| At most 16,000 uncommitted entries instead of 100,000 | Not measured alone. With it, the other members' p99 under one member's overload was 124 ms |

The first pacing rule, a quarter of the minimum latency plus half of the excess, sent 6,500 batches/s at 100,000 transfers/s on one
host. That used 21 cores, nearly as many as 250,000/s. The rule now multiplies the interval by latency over its minimum, up to 3.

## What made no difference at 250,000/s

One transport thread instead of three, one or two RPC threads instead of four, a checkpoint interval of 2 or 8 ms, frames of 200 KB,
and snapshots switched off: p50 between 59 and 107 ms in all, in the order of the host's load. Direct fan-out instead of site relays
also gave 75 ms on one host, where there is no uplink to save. [replication-topology.md](replication-topology.md) has the runs between machines.

## Why p99 stayed at 266 ms at 250,000/s

CPU use levels off at 23 to 26 of 32 cores, whatever the offered rate. At 250,000/s, threads wait for a core about as long as they
run (24 core-seconds per second each), and a commit passes through a dozen threads. All seven replicas verify, execute and
snapshot the same entries at the same moment, so the load comes in bursts. Three replicas at the same rate have a p99 of 47 ms.

| Share of the 24 cores | Work |
|---|---|
| 23% | Pool: decompression, payload hashes, signatures, reference lookups |
| 14% | Replica threads |
| 19% | Load generator and client library |
| 12% | Peer transport, two thirds of it in the kernel |
| 13% | Indexing and sealing |
| 10% | gRPC and intake |
| 6% | Snapshots |
| 3% | Log, signer and traces |

Without the 5% of reads, p50 is 38 ms instead of 66, for only 1.3 cores less; why is not understood. The next things to try are
fewer threads on the commit path, indexing with a per-replica offset, and multi-buffer SHA-256.

The second pacing rule did not deliver what its estimate promised, which was 150,000/s within 50 ms. At 75,000/s it still sends 6,300
batches a second, and p99 is 63 ms. The first rule had 56 ms at 100,000/s in one run, so the change may be a small loss; the two were not run alternately.

The work continues in [write-path-cost.md](write-path-cost.md).
