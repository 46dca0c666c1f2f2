# The figures of release 1.0.0

The data path has since been replaced, so these figures no longer describe the product. They are the baseline that later work is compared with.
[docs/performance.md](../docs/performance.md) has the current figures.

The main job: a member submits a signed transfer of 1 KB to 7 replicas and verifies its receipt, while the validator checks every
step. Syncs, TLS, signatures and tracing are on, with default settings. Load is open loop, and latency runs from the scheduled send to the
verified receipt, retries included. 40 members and 10,000 accounts are Zipf-skewed, and 5% of requests are reads. `xml` is pacs.008 that
compresses 5.4 times; `random` does not compress. Balances and traces are checked after each run. [benchmarks/](../benchmarks/README.md) has the scripts.

Figures are the median, with the worst run in parentheses. **Bold** figures miss their goal. Those with a goal are from commit fcf0097 unless stated; the code has since
changed only in when a learner is promoted. After that change, host A had a p99 of 88 (115) ms at 250,000/s, and 40 (47) ms with one signature per transfer.

## Three sites

Members are in all three sites and share no client state, nobody places the leader, and the worst site's latency counts. [cli.md](../docs/cli.md#traffic) defines `bank` and `batched` traffic.
The replicas are virtual machines of 8 cores in sites of 3, 2 and 2, with round trips of 5, 10 and 15 ms. Other tenants took up to 2.8 of a machine's cores.
The figures are those of release 1.0.0, from `benchmarks/sites.py --cases CASE`; [journal/bank-traffic.md](bank-traffic.md) lists each run.

| Case | Goal | Runs | Result | TCP echo, p99 ms |
|---|---|---|---|---|
| `T1`: `bank` | 100,000/s at p99 <= 50 ms | 3 of 60 s | **10,000/s at 98 (98) ms.** 25,000/s collapses in two runs of three | 18 (20) |
| etcd, single puts | | 3 of 60 s | 15,600 (11,900)/s at 62 (74) ms; 22,000 (20,000)/s at 360 (401) ms | 38 (131); 89 (151) |
| `T2`: `batched` | 400,000/s at p99 <= 50 ms | 3 of 60 s | **100,000/s at 68 (2,818) ms.** Of 200,000/s, 193,000 (188,000) complete | 37 (117) |
| `T3`: incompressible | 150,000/s at p99 <= 50 ms | 1 of 15 s | **25,000/s at 52 ms** | 32 |
| `T5-leader-killed`, `batched` at 25,000/s | Longest wait 500 ms | 3 of 13 s | 273 (301) ms | 17 (20) |
| The same, `bank` at 5,000/s | The same | 3 of 20 s | **2,476 (2,844) ms** | 14 (19) |
| `T6-leader-starved`, `batched` at 25,000/s | p99 <= 100 ms | 2 of 16 s | **260 (291) ms** | 14 (17) |
| `T7-leader-killed`, `bank` at 25,000/s | Normal again | 1 of 60 s | **4,810/s, 45 s after the kill** | 15 |
| `T8-lag-1m`, `batched` at 25,000/s | Caught up in 5 s | 3 of 22 s | **6.6 (8.2) s** | 19 (23) |
| `T9`, `batched` at 100,000/s | First certificate in 250 ms, with a tail of 50,000 | 3 of 14 s | 26 (49) ms, with a tail of **16,000** | 32 (46) |

The sections below use one client process beside the leader, with library batching.

## One host

Everything runs on one 32-core virtual machine (AMD EPYC) and one disk. Other tenants share its hardware, and change the results more than any setting, so two hosts are shown.
Host A's speed varies by a third within hours. Host B does not sustain 250,000/s in long runs. Each figure is from three runs of `throughput.py` or `compare_etcd.py`.
etcd 3.4 has 7 members, syncs on, no TLS and a closed loop. The library signs 8 transfers at a time at 25,000/s, and about 75 at 250,000/s.
On host B the rounds alternated with the [baseline](baseline.md), commit 40bfbef.

| System | Host | Offered/s | Length | Completed/s | p99 ms | Baseline, 8 to 10 s: completed/s, p99 ms |
|---|---|---|---|---|---|---|
| Lemark, `xml` | A | 250,000 | 60 s | all | **87 (96)**; p50 41 (48) | |
| | B | 25,000 | 20 s | all | 29 (29) | |
| | B | 100,000 | 20 s | all | 33 (34) | all, 181 (190) |
| | B | 150,000 | 20 s | all | 40 (**60**) | |
| | B | 200,000 | 20 s | all | 50 (**52**) | |
| | B | 250,000 | 8 s | 248,000 (247,000) | **102 (238)** | 127,000 (121,000), 8,651 (9,306) |
| | B | 250,000 | 60 s | 230,000 (202,000); 5% (17%) refused | **Timeout**; p50 72 (453) | |
| | B | 450,000 | 8 s | 304,000 (279,000) | | |
| Lemark, `random` | B | 120,000 | 8 s | 120,000 (120,000) | 42 (47) | |
| | B | 160,000 | 8 s | 159,000 (159,000) | 59 (100) | |
| Lemark, one signature per transfer | A | 25,000 | 10 s | all | **43 (52)**; p50 22 (27) | |
| | B | 25,000 | 10 s | all | **173 (175)**; p50 45 (55) | 9,600 (9,100), 18,551 (19,364) |
| etcd, single puts | B | | 8 s | 20,000 (20,000) | 36 (37) | |
| etcd, 128 puts per transaction | B | | 8 s | 62,000 (50,000) | 350 to 1,300 | |
| The same with `random` values | B | | 8 s | 60,000 (60,000) | 390 to 750 | |

| Goal | Result |
|---|---|
| 250,000/s for 60 s at p99 <= 50 ms, and 5 times etcd's best | **Missed.** Host A completes it at a p99 of **87 ms**. Host B reaches 50 ms at 200,000/s, **3.2 times** etcd's best. Its peak is 4.9 times etcd's, 2.4 times the baseline's, and 42% of a roofline of 730,000/s. The limits are about 24 granted cores and 720 MB/s of writes; [journal/write-path-cost.md](write-path-cost.md#the-limits-at-250000s) has the profile |
| `random` at 2 times etcd's best, and 70% of the disk's rate | Met in runs of 8 s: 160,000/s is 2.7 times etcd and 72% of fio's 1,851 MB/s. Within a p99 of 50 ms, 120,000/s is 2.0 times and **54%** |
| One signature per transfer at 25,000/s, p99 <= 25 ms | **Missed.** Seven verifications per transfer take 12 of the cores; [journal/single-signature.md](single-signature.md#the-limits) has the profile |
| Each replica under 4 GB | At most 702 MB at 250,000/s, and 323 MB at 25,000/s. On host A the validator's lag p99 is 53 ms |
| One member offers 3 times the capacity (`overload.py --capacity 380000 --duration 6`) | Met by the median on host B: no election, goodput 94% (**88%**) of the peak against 90%, and the others' p99 98 (**103**) ms against 100. The generator of 1,140,000/s shares the host |
| Offline audit of one directory at 1,000,000 transfers/s (`audit.py`) | Met on host A: 2,070,000 (1,260,000) for 10 million `xml` transfers, 62 to a signature |
| First certificate within 250 ms of the election, after a leader dies with 50,000 uncommitted entries (`long_tail.py`) | Met on host B with 55,000: 16 (19) ms if unsigned, and 27 (32) ms if signed on a minority. The default limit is 16,000 |

The longest wait of a transfer in ms on host B (`failover.py --duration 5`); every transfer was receipted. The goal at 25,000/s is 1,000, or 100 for a handover.

| Offered/s | Leader killed | Leader paused | Its site killed | Its site paused | Planned handover |
|---|---|---|---|---|---|
| 25,000 | 277 (315) | 515 (567) | 297 (314) | 419 (473) | 64 (65) |
| 250,000 | 369 (538) | 840 (2,147) | 496 (499) | 690 (852) | 199 (258) |

One run of 4 s each on host A, at 25,000/s unless the case says otherwise (`width.py`):

| Case | p99 ms | Case | p99 ms |
|---|---|---|---|
| Idle | 7 | 100-byte payloads | 31 |
| Burst from idle to 250,000/s | 74 | 8 KiB payloads, 5,000/s | 30 |
| 2,000 connections. gRPC's poller handles 15,000 to 20,000 messages/s per process | **276** | 60 KiB payloads, 1,000/s | 27 |
| 1,000,000 accounts | 30 | 3 replicas | 27 |
| 19,000 balance, status or receipt reads/s: the reads | 7, 7 and 4 | 5 replicas | 37 |

## Seven machines

Virtual machines of 8 cores in sites of 3, 2 and 2, with round trips of 5, 10 and 15 ms between sites and 3 ms inside one. Their traffic
passes through tunnels that use over a core on the leader. Machines and tunnels differ in speed, and other tenants took up to 0.8 of a machine's cores.
One more machine in the first site runs `lemark bench --rate R --duration S --validator HOST:PORT`, and one of 2 cores the validator. TCP uses CUBIC. The
payload is `xml`, with 8 transfers per signature at 25,000/s and 60 at 200,000/s. The leader is in the first site, except after a fault. The commit is
fcf0097 unless stated, and every trace was also validated offline. Every transfer was receipted, except under the mixed faults at the end.

| Case | Goal | Result |
|---|---|---|
| 25,000/s for 10 minutes, one run, led by r1 | p99 <= 50 ms | p50 24 ms, p99 34 ms, maximum 75 ms |
| 200,000/s for 60 s, six runs | p99 <= 50 ms | p50 37 (41) ms, **p99 65 (94) ms**, maximum 166 (570) ms |
| Memory at 200,000/s | Under 4 GB per replica | At most 463 MB, and 1.2 GB under the mixed faults below |
| A replica 20 million transfers behind, under 25,000/s, one run at bd463a9 | Voting in 10 s, backfill at 115 MB/s, p99 at most doubled | Voting after 4.9 s; healthy after 27 s, about 200 MB/s of frames; p99 of the worst second 44 ms, and 41 ms before |

The six runs at 200,000/s, two with each machine of the first site as leader:

| Leader | p50 ms | p99 ms | Maximum ms | Leader's busy cores, with the tunnels | Peak memory of any replica, MB |
|---|---|---|---|---|---|
| r0 | 36 and 36 | 64 and 57 | 116 and 117 | 4.6 and 4.7 | 450 and 453 |
| r1 | 39 and 37 | 62 and 67 | 97 and 215 | 4.8 and 4.9 | 438 and 444 |
| r2 | 37 and 41 | 94 and 86 | 288 and 570 | 5.2 and 5.3 | 447 and 463 |

In each, the leader sends 141 MB/s. Its replica thread is 56% to 65% busy, and its RPC thread 41% to 47%. The median alone takes three quarters of the goal.
Two limits set the rest. The tunnels stall for about 200 ms now and then, with a plain TCP stream too. And from about 5 busy cores on, the leader's threads wait for a core,
so a slower machine has a higher p99. The data is on each machine's own disk, and for the mixed faults on a loop device that emulates power loss.
[journal/seven-machine-latency.md](seven-machine-latency.md) has the time of each stage, and
[journal/replication-topology.md](replication-topology.md) compares the topologies.

The longest wait of a transfer in ms, with a goal of 1,000, or 100 for a handover. Each fault lasts 2 s, in a run of 9 s. A cut-off machine loses its clients too.

| Fault | 25,000/s, once per leader | The longest read | 200,000/s, once, led by r1 | The longest read |
|---|---|---|---|---|
| Planned handover | 73 (**2,229**) | 1,151 | 95 | 369 |
| Leader killed | 182 (305) | 316 | 445 | 468 |
| Leader paused | 440 (494) | 431 | 590 | 2,029 |
| Leader cut off | 428 (491) | 392 | 714 | 681 |
| Leader's site cut off | 547 (597) | 604 | 1,250 | 1,973 |

The goals apply at 25,000/s. The wait of 2,229 ms began about 2 s before the handover, while two followers also lost contact with the leader; its cause is not
isolated. Three more handovers from that machine, at 7f0b8ca, took 59 (82) ms.

Two runs of 200 s at 7f0b8ca mixed kills, pauses, partitions, power loss on one site and on all seven, stale and empty disks, clock jumps, an archive outage, a replacement
and `lemark-adversary`. The [checker](../docs/promises.md#the-fault-suite) and the audit of every replica found no violation, and the validator charged no correct replica.
Beside the load, two gateways and `lemark submit` were killed at random and retried. Each of their transfers was paid once, and the statements matched the feeds.

| Offered/s | Receipted | Longest wait | Transfers through the gateways | Transfers in payment files |
|---|---|---|---|---|
| 25,000 | All 5,000,000 | 9.9 s. Four of the faults left no majority | 12,470 | 97,750 |
| 200,000 | 33.5 of 40 million; the rest overflowed the client's queue | | 6,234 | 81,600 |

## History

Old receipts, a long history and the catch-up were measured on an otherwise idle 32-core virtual machine (AMD EPYC) with one disk, which
ran **three replicas**, the validator and the clients. Settings are the defaults, except that each replica keeps only 64 MiB of history outside
its two archives. The fills use empty payloads; the live load is 25,000 `xml` transfers/s with library batching and 5% reads.

```sh
benchmarks/old_receipts.py --directory D --archive-directory A --second-archive-directory B --fill-rate 350000 \
  --sizes 100000000 --duration 8 --duplicate-window 25 --cases cached:date:10000 disk:date:10000 s3:date:1000
```

Lookups are by reference and date, open loop, of random transfers from before the duplicate window, on one replica and under the live
load. The client verifies every receipt, and none failed. Each row has three runs of 8 s. The directory archive is on the disk. In the *cold*
row it is evicted from the page cache before each run; in the others, the blocks are cached. S3 is SeaweedFS on loopback and tmpfs.

| Transfers | Source | Lookups/s | p50 ms | p99 ms | Goal for p99 | Lookup CPU, us | Live p99 ms |
|---|---|---|---|---|---|---|---|
| 100 million | Directory | 10,000 | 4.3 (5.8) | 11.6 (14.3) | 20 | 337 (350) | 34 (35) |
| 100 million | Directory, cold | 10,000 | 5.0 (5.1) | **68 (97)** | 20 | 431 (448) | 36 (39) |
| 100 million | S3 | 1,000 | 14 (14) | 27 (27) | 250 | 1,916 (1,924) | 28 (28) |

The cold p99 was 18, 68 and 97 ms in the three runs. S3 does not reach 10,000/s. In single runs of 4 s at 5.5 million transfers, with `lookup_thread_count = 64`, 2,000/s had a p99 of 57 ms, and
3,500/s was an overload in which 2,500/s completed. An overload does not reduce goodput: from a directory, 35,700/s of 40,000/s completed,
with a live p99 of 43 ms (one run, 7.5 million transfers).

An `xml` transfer takes 228 bytes of frames, 85 of index and 8 per level of the reference tree. These sizes predate the current encoding
of leaf blocks; with it, a backfill of 20 million transfers and 1 million account openings stored 6.5 GB.

## Files, gateway, Python and statements

`benchmarks/integrations.py CASE` runs 7 replicas and the validator on one otherwise idle 32-core virtual machine, for one member, with
library batching. It checks that each transfer is paid once, and validates the traces. Each row has the median (worst) of three runs.
The `submit` rows exclude the [lookup of each payment](../docs/payment-files.md#sending-again). With it, on a loaded host and with
`--count 100000`, `submit-csv` reaches 56,400 (47,100) and `submit-xml` 30,600 (29,900).

| Case | Transfers/s | Notes |
|---|---|---|
| `submit-csv` | 156,000 (141,000) | 1,000,000 rows without payloads, check included; 86 MB of memory |
| `submit-csv --interrupt --count 500000` | 179,000 (178,000) | The second run, after kill -9 of the client and the leader. Counting only the transfers without a saved receipt: 102,000 (101,000) |
| `submit-xml --count 500000` | 66,400 (58,400) | pacs.008, 349 MB; 89 MB of memory. One thread checks the file, which takes almost half the time, and only then sends it |
| `gateway --duration 5` | 55,500 (53,000) | Closed loop with wrk, 1,024 connections, one transfer of 1 KB per request; p99 34 (36) ms |
| The same with `--omit-time` | 43,300 (40,200) | Each transfer needs a lookup; p99 44 (44) ms |
| The same with `--connections 2000` | 61,800 (45,000) | p99 86 (91) ms |
| The same with `--connections 64 --request-size 100` | 105,000 (104,000) | p99 130 (132) ms |
| `python --count 400000`, one list | 33,500 (33,300) | 50,000 transfers of 1 KB |
| The same, one future per transfer | 25,700 (25,700) | All 50,000 futures are kept until the end |

`reads --count 600000`, in entries per second, with the start of each command:

| The account's entries | `statement export` | `statement verify` | `watch --json` | Statement bytes per entry |
|---|---|---|---|---|
| Consecutive, 600,000 | 147,000 (139,000) | 389,000 (376,000) | 70,800 (68,900) | 283 |
| One in 39, 15,385 | 14,200 (14,100) | 64,800 (61,800) | 22,900 (22,600) | 1,114 |

A scattered entry needs a proof of its own, for which a replica decompresses and hashes the 64 leaves of its block. `export` includes two
verifications of the statement.

## Execution

`ledger_benchmark --benchmark_repetitions=3` on a 32-core virtual machine with a load average of about 80: CPU time on the replica thread
for execution and commit, in frames of 512 transfers among 1,000,000 accounts. Pool threads hash the leaves and the tree.

| Case | Median (worst) |
|---|---|
| Skewed accounts | 0.35 (0.41) us per transfer |
| Uniform accounts | 0.46 (0.60) us per transfer |
| Compressing incompressible 1 KB payloads, on a pool thread (load average 46) | 1.38 (1.34) GB/s |

## A long history

The machine and the cluster of [History](#history), with every reference inside the duplicate window and both archives on tmpfs. One cluster
was filled to 1 million, and another to 10 and then 100 million, with empty payloads. Figures are the median (worst) of the three replicas, or of three runs of
2,000,000 transfers that alternate with runs on a new, empty cluster. The main job is offered at 500,000/s, and transfers without payloads or reads at
1,000,000/s. Memory under load is each replica's median over the load's last 16 s.

```sh
benchmarks/long_history.py --directory D --archive-directory A --fill-rate 330000 --sizes 10000000 100000000 --plot long-history.svg
```

| Transfers in the ledger | 1 million | 10 million | 100 million |
|---|---|---|---|
| Restart after `kill -9`, until healthy | 1.68 (1.75) s | 0.86 (1.07) s | 1.41 (1.49) s |
| Resident memory at 25,000 `xml` transfers/s | 287 (320) MB | 332 (349) MB | 579 (617) MB |
| Resident memory during the fill | 305 (324) MB | 411 (435) MB | 670 (714) MB |
| Resident memory after a restart, with the replayed log | 236 (236) MB | 181 (182) MB | 486 (502) MB |
| Local disk | 0.22 GB | 0.65 GB | 4.66 GB, of which references 4.52 GB |
| Peak `xml` transfers/s | 390,000 (364,000) | 401,000 (368,000) | 355,000 (351,000) |
| The same on an empty cluster | 425,000 (385,000) | 353,000 (349,000) | 349,000 (334,000) |
| Peak transfers/s without payloads | 467,000 (425,000) | 410,000 (407,000) | 355,000 (325,000) |
| The same on an empty cluster | 568,000 (522,000) | 485,000 (463,000) | 503,000 (496,000) |

![Memory, disk, restart time and throughput by history size](long-history.svg)

| Goal | Result |
|---|---|
| Restart within 5 s | Met. It follows the length of the log after the snapshot |
| Memory grows by at most 3 bytes per reference from 10 to 100 million | Met narrowly by the median replica at 25,000/s, with 2.7 (**3.3**) bytes, but not during the fill, with **3.2 (3.4)**. The filters are 2.5 of that, and the rest stopped growing at about 30 million in a separate run to 60 million. Beyond the duplicate window, a replica had 257 MB at 100 million |
| Throughput within 20% of an empty cluster | Met for the main job: no lower at 100 million. Without payloads it is **29% lower**: the probes take 0.8 us per transfer and replica, and compaction 0.6, of about 7 |

At each size, after all replicas had restarted, a retry of the first transfer returned its original transaction ID and paid nothing.

## Catching up from a snapshot

The machine of [History](#history), with three replicas, since seven copies do not fit the disk, no archives, and 1,000,000 accounts. One replica
rejoins with a data directory from before 20 million `xml` transfers of 1 KB, under the live load. It counts as voting once it is a follower
and has committed what the others had at the previous poll.

```sh
benchmarks/catch_up.py --directory D --fill-rate 300000
```

| | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Transfers behind | 20 million | 20.0 million | 21.2 million | 22.4 million |
| Voting again | 10 s | 3.5 s | 4.3 s | 3.6 s |
| Healthy, with all history | | 23 s | 22 s | 24 s |
| Backfill, in stored (compressed) bytes | 115 MB/s | 334 MB/s | 378 MB/s | 358 MB/s |
| Live p99 before, over 16 s | | 25.9 ms | 26.4 ms | 26.4 ms |
| Live p99 meanwhile, the worse of two runs of 16 s | At most doubled | 27.1 ms | 28.8 ms | 29.8 ms |
| Restart afterwards, until healthy | 5 s | 2.2 s | 1.2 s | 2.0 s |

With three replicas, one follower sends all pieces, over loopback. Fetching from several followers is tested, but is not part of these figures.

## Replacing replicas under load

Seven replicas on one 32-core host, which other work also loaded. `lemark bench --rate 25000 --duration 40` (`xml`, library
batching) ran while `lemark cluster replace` replaced r0 to r6 in turn. In each run all 1,000,000 transfers got a receipt, and the
traces validated. The history of the 21 changes is 182 KB.

| Host load average | Time per replacement | p50 | p99 | Maximum |
|---|---|---|---|---|
| 46 | 1.6 to 3.7 s | 23 ms | 73 ms | 187 ms |
| 53 | 2.4 to 4.7 s | 35 ms | 1,966 ms | 2,534 ms |
| 123 | 3.3 to 9.5 s | 115 ms | 459 ms | 906 ms |

The stall in the second row did not recur, and its cause is unknown. In the third row, the last replacements outlasted the load.

## The validator

Seven replicas, the validator and the load generator on one otherwise idle 32-core virtual machine.

`benchmarks/validator.py speed --duration 600 --runs 1` offers 25,000 transfers a second with 8-byte payloads, 8 to a signature and
to a frame, and 154,000 balance reads a second. Most events come from the reads. It pauses the leader for 0.8 s once a minute. That run gave 153
million events with 10 elections and 63 rollbacks. That was before commit e17acf3. The three runs of 20 s had no pause.

| Case | Goal | 600 s, one run | 20 s, three runs |
|---|---|---|---|
| Events/s from the replicas | Over 200,000 | 255,000 | 209,000 (**199,000**) |
| Live lag, p99 | <= 250 ms | 89 ms | 55 (62) ms |
| Resident memory | Flat | 78 MB after a minute, then 99 to 130 MB in eight samples without a trend; peak 216 MB | Peak 85 (89) MB |
| Offline, one core, events/s in three validations | 5,000,000 | 9,620,000 (9,540,000) | 7,950,000 (7,410,000) |

Every transfer was receipted, with a p99 of 297 ms in the long run, where 0.5% of the reads were missed. A paused replica delays the check of events
that cite it by up to 1 s, so more frequent pauses raise the lag. While other tenants contended for the host, short traces validated at 4.1 to 6.1
million events/s. With one transfer per frame and 5% reads, the replicas are the limit: they reach **19,000 transfers/s** and 164,000 events/s.

`benchmarks/validator.py check-cost --duration 6` alternates two settings at 25,000 `xml` transfers a second, three times (at an earlier commit, like the profile below). The difference is below the noise.

| Setting | p50 ms | p99 ms | Cores, all replicas |
|---|---|---|---|
| Default | 18.4 (18.9) | 27.1 (34.3) | 7.96 (8.16) |
| `check_steps = false` | 18.2 (18.6) | 27.0 (27.5) | 7.97 (7.99) |

The goal for the cost is 5%. These are shares of the replicas' `perf` samples in one run each, on a busy host, without the kernel's page faults:

| Load | Checking | Recording | Streaming |
|---|---|---|---|
| 25,000 `xml` transfers/s | 0.24% | 0.24% | 0.98% |
| 219,000 events/s | 0.27% | 0.50% | 0.88% |

[journal/lost-trace-tails.md](lost-trace-tails.md) has the cost of `sync_trace_before_send`.

## An early build of 1.3.0 on one host

Release 1.2.0 and commit 87321c8 ran `lemark bench --traffic bank --rate 25000 --duration 60` alternately, three times each, on one virtual host of 32 cores with seven replicas and the validator.
In 1.3.0, that traffic has UUIDs, identities and confirmed reads. In 1.2.0 it has none of them. All balances and traces were correct.
Other tenants took several cores in the first pair of runs, which are the worst. The generator was a limit in that run of 1.3.0 and in every run of 1.2.0, whose latencies are therefore too high.

| Figure | 1.3.0 | 1.2.0, without UUIDs |
|---|---|---|
| Transfers per second | 25,118 (25,055) | 25,100 (23,173) |
| p50, ms | 14.3 (49) | 23.0 (3,801); 13.4 at best |
| p99, ms | 30 (135) | 132 (5,964); 36 at best |
| Missed transfers, of 1.5 million | 0 (0) | 0 (0) |
| Resubmissions | 0 (0) | 0 (641) |
| Cores of the seven replicas; the goal is at most 1.1 times as many | **17.1 (17.3)** | 15.2 (16.3) |
| Cores of the load generator | **4.4 (4.5)**, or 175 µs per transfer | 5.6 (6.1) |

With the replicas on 12 of those cores, 5,000 `bank` transfers/s had a surge to 40,000/s for 5 s, in three runs of each kind:

| Clients | Receipts per second while the backlog lasts | Missed, of 300,000 | Longest wait | p99 of the smallest members |
|---|---|---|---|---|
| With congestion control | 20,000 (12,000) | 0 (0) | 11 (23) s | **0.9 (3.4) s** |
| Without it | **3,000 (2,000)**, until it has timed out | **135,000 (152,000)** | The timeout of 30 s | **9 (16) s** |

Since then, origins do not order the successors of refused batches. In one shorter run, that raised the rate without congestion control [from 1,800 to 11,500/s](client-flow-control.md#a-collapse-that-remains).
