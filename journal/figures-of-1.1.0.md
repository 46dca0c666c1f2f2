# The figures of release 1.1.0

These were measured for release 1.1.0, whose traffic had no UUIDs or identities unless a row says so. Figures are the median of three runs, with the worst in parentheses.
[docs/performance.md](../docs/performance.md#one-host) has those that were repeated for 1.3.0.

## Three sites

Members are in all three sites and share no client state, nobody places the leader, and the worst site's latency counts. [cli.md](../docs/cli.md#traffic) defines `bank` and `batched` traffic.
The replicas are shared virtual machines of 8 cores in sites of 3, 2 and 2, with round trips of 5, 10 and 15 ms. They were the least contended of a larger pool,
and other tenants still took 0.1 to 4.7 cores of a run's worst machine. `benchmarks/sites.py --cases CASE` runs each case. Unless stated otherwise, a figure is from three runs.
The runs of one row alternated on the same machines, and both versions had the client library of 1.1.0. The echo is plain TCP on the same paths at the same byte rate.
Times are in ms.

| Traffic, for 60 s with 1,000,000 accounts | Offered/s | p99; goal 50 | Echo's p99 | 1.0.0: p99 |
|---|---|---|---|---|
| `bank`; goal 100,000/s | 25,000 | 43 (**65**) | 18 (20) | Timeout; 20,600 (14,700) receipts/s |
| | 50,000 | **57 (69)** | 32 (32) | |
| | 75,000 | **75 (91)** | 24 (31) | |
| | 100,000 | **195 (5,177)**; the load generators reported a limit | 86 (98) | |
| `bank` with `--uuid-references` | 25,000 | 46 (50) | 19 (27) | |
| `batched`; goal 400,000/s | 150,000 | **59 (69)** | 21 (26) | 79 (89) |
| | 300,000 | **143 (20,447)** | 21 (95) | |
| | 400,000 | **16,908 (26,083); 369,000 (358,000) receipts/s** | 64 (99) | |
| `batched`, incompressible; goal 150,000/s | 50,000 | **61 (67)** | 46 (56) | 70 (timeout) |
| | 100,000 | **1,098 (2,785)** | 153 (1,354) | |

On the same machines etcd completed 14,200 (12,000) single puts a second at a p99 of 73 (77), with 384 outstanding.
The validator's lag had a p99 of at most 204; the goal is 250. No replica used over 1,427 MB or 6.2 cores.

| `bank` at 25,000/s | Figure | Goal | Result |
|---|---|---|---|
| For 10 minutes; one run | p99 of writes; of reads | 35; 25 | **51; 39**, with an echo of 21 |
| Site a is lost, for 40 s | The same | 45; 35 | **55 (72); 44 (61)** |
| Site b | | 45; 35 | **50 (54); 41 (42)** |
| Site c | | 45; 35 | 41 (**60**); 31 (**39**) |
| The leader is killed; paused, in a run of 14 s | Longest wait | 500 | 169 (174); 342 (351) |
| A follower is killed; paused | | 500 | 123 (126); 185 (205) |
| The leader's site is killed; paused | | 500 | 234 (265); 423 (438) |
| That site is paused at 50,000/s; at 200,000/s of `batched` | | 1,000 | 653 (**5,473**); 554 (**3,800**) |
| Planned handover | | 100 | 79 (93) |
| The leader has slow syncs; a starved CPU | p99 during the fault | 100 | 39 (46); 44 (45) |
| The same for a follower | | 100 | 39 (80); 48 (63) |
| All replicas are killed and restarted | First receipt | 2,000 | 957 (**2,151**) |
| A follower returns 1,000,000 behind | Seconds until it has caught up | 5 | **9.6 (13.6)** |
| 20,000,000 behind; one run | | 10 | **10.3** |

If the leader dies under 200,000/s of `batched`, the first certificate follows the election by 23 (30) ms, against a goal of 250.
The default limits kept its uncommitted entries at about 8,000.

### Overload

These runs have 100,000 accounts and a base load of 25,000/s of `bank`. In a surge a transfer is abandoned after 3 s, and the load generators reported a limit, so the load was below its schedule.
The peak on these machines was 92,300 (90,000) receipts/s.

| Case | Figure | Goal | Result |
|---|---|---|---|
| All members offer 255,000/s for 30 s | Receipts/s | 83,000 | **75,300 (60,400)**, with **one handover** in three runs |
| The same for 15 s, from clients without congestion control | | 83,000 | **32,100 (28,500)**, with **one new term** |
| One member raises the load to 165,000/s for 20 s | Receipts/s; the others' p99 | 83,000; 100 | **63,300 (48,700); 118 (168)** |
| Ten times the load for 2 s | Receipts/s while it drains | 74,000 | 78,300 (**71,500**) |
| All replicas are down for 10 s | The same; seconds from their restart to a normal p99 | 83,000 | **63,200 (55,800)**; 9 (11) |
| Beside files of 250,000 transfers | p99 of the worst small member | 100 | **144 (157)** |
| Beside 10,000 lookups of old receipts a second | p99 | 50 | **59 (121)** |

### Other cluster sizes

Single runs of 15 s with 100,000 accounts. The figures are receipts/s at any latency, with the offered rate after "of".

| Replicas | `bank` | `batched` |
|---|---|---|
| 3 | 45,000 of 100,000 | 362,000 of 400,000 |
| 5 | 91,000 of 100,000 | 397,000 of 400,000 |
| 7 | 94,000 of 100,000 | 340,000 of 400,000 |
| 8 | All of 25,000, at a p99 of 38 | 397,000 of 400,000 |
| 7 with 4 cores each | 47,500 of 50,000; a p99 of 80 at 25,000 | 195,000 of 200,000 |

The journal explains the limits of [latency](packet-rate.md), [throughput](cpu-per-transfer.md) and [overload control](origin-admission.md).

## One host

Seven replicas, the validator and the clients share one otherwise idle 32-core virtual machine (AMD EPYC) and one disk. One client process
offers `xml` transfers through the C++ library, with batching, unless the row says otherwise. Each figure is from three runs on new clusters that alternate with
release 1.0.0, and each version uses its own clients. The runs are short, so they do not show that a rate holds for 60 s. Other tenants change a
host's speed by up to a third, so compare only within a row. Here, **bold** marks a median that misses its goal or is worse than every run of 1.0.0.

| Command in `benchmarks/` | Figure | 1.1.0 | 1.0.0 |
|---|---|---|---|
| `throughput.py xml --rates 450000 --duration 8` | Peak transfers/s | **271,000 (251,000)** | 341,000 (336,000) |
| `throughput.py xml --rates 250000 --duration 8` | Transfers/s | 249,000 (248,000) | 249,000 (249,000) |
| | p99 ms | **127 (250)** | 52 (57) |
| | CPU of the leader's `replica` thread, us per transfer; goal 1 | **1.97 (2.05)** | 2.51 (2.53) |
| | The same on the median follower | **1.69 (1.72)** | 2.06 (2.08) |
| | Peak memory of any replica, MiB | **480 (517)** | 391 (396) |
| | Validator's lag, p99 ms; goal 250 | 53 (53) | 57 (60) |
| `throughput.py xml --rates 25000 --duration 5` | p50 ms | 10.6 (10.6) | 18.6 (18.6) |
| | p99 ms | **28.5 (31.5)** | 27.8 (28.0) |
| `throughput.py single-signature --duration 5` | p99 ms at 25,000/s | 16 (26) | 42 (43) |
| `throughput.py random --rates 120000 --duration 8` | p99 ms | **96 (107)** | 38 (38) |
| `width.py --duration 4` | p99 ms at 25,000/s over 2,000 connections | 15 (16) | 257 (259) |
| | p99 ms at 50/s | **11.5 (11.7)** | 5.9 (6.3) |
| | p99 ms of 19,000 balance reads/s | **11.4 (11.8)** | 8.4 (8.8) |
| | The same for status reads | **9.7 (12.9)** | 6.0 (6.9) |
| | The same for receipt reads | **13.1 (14.8)** | 7.3 (7.8) |
| `failover.py --duration 5` | Longest wait in ms at 25,000/s: leader killed | 61 (70) | 143 (154) |
| | Leader paused | 266 (288) | 433 (481) |
| | Planned handover | 69 (78) | 68 (82) |
| `integrations.py submit-csv --count 300000` | Transfers/s, with UUIDs and no payloads | 222,000 (195,000) | 200,000 (193,000) |
| `integrations.py submit-xml --count 100000` | pacs.008 transfers/s | **67,600 (64,300)** | 72,800 (71,500) |
| `integrations.py gateway --duration 5` | Transfers/s | 60,600 (60,100) | 54,900 (54,200) |
| | p99 ms | 30 (31) | 34 (35) |
| The same with `--omit-time` | Transfers/s | 56,700 (56,500) | 40,600 (39,500) |
| With `--connections 2000` | Transfers/s | 73,600 (72,000) | 74,500 (72,900) |
| With `--connections 64 --request-size 100` | Transfers/s | 170,000 (166,000) | 170,000 (164,000) |
| `integrations.py python --count 200000` | Transfers/s with UUIDs, as one list of 25,000 | 35,500 (31,600) | 33,600 (32,500) |
| | As one future each | 31,800 (30,900) | 29,300 (26,600) |
| `integrations.py reads --count 300000 --numbered-references` | Consecutive entries/s: `statement export` | 179,000 (177,000) | 172,000 (171,000) |
| | `statement verify` | 459,000 (456,000) | 456,000 (455,000) |
| | `watch --json` | **61,000 (56,900)** | 63,100 (61,600) |
| | Scattered entries/s, one in 39: `statement export` | 15,400 (15,300) | 14,200 (13,400) |
| | `statement verify` | 67,500 (59,700) | 75,600 (51,500) |
| | `watch --json` | 21,200 (19,800) | 20,800 (17,600) |
| `audit.py --duration 8` | Transfers/s, of 1.6 million; goal 1,000,000 | **1,060,000 (1,010,000)** | 1,280,000 (1,270,000) |
| `validator.py speed --duration 8` | Events/s offline on one core; goal 5,000,000 | **7,270,000 (6,940,000)** | 7,350,000 (7,300,000) |
| | Live events/s | 274,000 (271,000) | 227,000 (227,000) |
| | Live lag, p99 ms; goal 250 | 56 (67) | 55 (56) |
| | Transfers/s, of 25,000 offered beside 154,000 reads/s | **24,200 (24,000)** | 24,900 (24,900) |
| `validator.py check-cost --duration 5` | Cores of all replicas at 25,000/s | **11.0 (11.2)** | 6.4 (6.4) |
| | The same with `check_steps=false` | **11.2 (11.3)** | 6.4 (6.4) |

- Of the 3.6 million transfers offered at 450,000/s, release 1.1.0 receipted all, within 7.3 s each. Release 1.0.0 missed 380,000 (387,000) requests.
- A new UUID reference or ISO 20022 payment costs no lookup: the replicas check it against their [permanent keys](../docs/snapshots.md).
- `lemark submit` checks the whole file before it sends anything, and the rates include the check. It used at most 87 MiB.
- The gateway's load is a closed loop with wrk: by default 1,024 connections, numbered references, and one transfer of 1 KB per request.
- A statement takes 254 bytes per consecutive entry, and 1,063 per scattered one. A scattered entry needs a proof of its own, for which a replica decompresses and hashes the 64 leaves of its block.
- The validator's load has 8-byte payloads, 8 to a signature. Most of its events come from the reads.
- Checking, recording and streaming take 2.5% of the replicas' CPU time at 25,000 `xml` transfers/s (`validator.py check-profile`, on a busy host); the goal is 5%.

### A misbehaving member

On the same kind of machine, three replicas with their data on tmpfs carry 25,000 `xml` transfers/s from ten members for 8 s. Meanwhile two processes send the leader one of
twelve kinds of abusive traffic: bad signatures, unread responses, floods of queries, feed scans or connections, calls with unknown keys, and large, empty or highly compressed messages.
In one run of each kind, the ten members' p99 was 12 to 36 ms against a goal of 100, with no miss and no election. No replica exceeded 485 MiB,
against 356 MiB without the abuse; [operations.md](../docs/operations.md#limits-per-party) allows one member to add about 700 MiB. Feed scans cost a replica 2.1 cores, in a separate run on a busy host, and no other kind cost over 3.
The other figures of this section are of a build without the limits on feeds.

## An old ledger

**Measured:** `benchmarks/old_ledger.py window` gives one replica a window of 1,000,000,000 random references on its disk, written by the production code in the shape that its compaction gives.
Three runs on the idle 32-core machine each offered `xml` transfers at 600,000/s for 10 s, in turn with an empty replica.

| | Empty | Full window |
|---|---|---|
| Transfers/s | 599,000 (571,000) | 597,000 (596,000) |
| The same, relative to the empty run before it; the goal is 80% | | 99.8% (99.6%) |
| p99 ms | 97 (774) | 130 (133) |
| Replica's CPU time per transfer, us | 14.8 (14.9) | 18.4 (18.6) |
| From a start after `kill -9`, with a cold page cache, to 25,000 new receipts, s; the goal is 10 | 2.4 (2.4) | 2.4 (2.5) |
| Peak memory, MiB | 560 (566) | 3,071 (3,132) |

Both replicas kept up with that rate. Overloaded with `--rate 1200000 --duration 5`, on another machine with busier tenants, the empty one completed 448,000 (439,000) transfers/s
and the full one 433,000 (407,000), or 93% (93%) of the run before it. If CPU were the only limit, the CPU times would give 80%, and **76%** under overload.
The virtual machine's host may have cached its disk during the restarts.
A five-day window at 25,000/s is 11 times as large. Its filters would take [27 s to load](../docs/snapshots.md#the-duplicate-window) from a disk of 1 GB/s.

**Scale model:** `old_ledger.py age` ran three times on a shared host of 32 cores with a load average of 70 to 110.
It uses the production history code with a catalog record for every segment and table at 25,000/s. Only 18 segments and one table have content, and the
archive is in memory, so add its latency for each read. It has no consensus, duplicate window or permanent keys. Times are medians.

| | One day | One year | Ten years |
|---|---|---|---|
| Segments; tables | 16,464; 3,077 | 6.0; 1.8 million | 60; 22 million |
| Adoption: ms; archive reads | 1.0; 2 | 2.8; 2 | 3.2; 2 |
| Opening the history: ms; KB of memory | 0.7; 20 | 2.3; 155 | 3.2; 146 |
| The first receipt by index: ms; reads | 0.5; 4 | 0.6; 5 | 0.7; 6 |
| Then by reference and time: reads | 3 | 3 | 3 |
| An absent reference, with empty caches: reads | 15 | 95 | 111 |
| A feed of one entry in 40, through 131,072 entries: ms; reads | 129; 17 | 177; 17 | 142; 17 |
| Memory after these, MB | 6.0 | 7.6 | 8.0 |

With 15 ms per read, that feed would advance by 330,000 entries/s on one replica.

## History

These sizes are from release 1.0.0 and were not measured again. They omit the [permanent keys](../docs/snapshots.md) and the [payment keys](../docs/history.md#format).

| Stored data | Size |
|---|---|
| Frames | 228 bytes per `xml` transfer |
| Index, with an earlier encoding of leaf blocks | 85 bytes per transfer |
| Reference tree | 8 bytes per transfer and level |
| A backfill of 20 million transfers and 1 million account openings | 6.5 GB |

[release-figures.md](release-figures.md) has the methods and the figures of 1.0.0 for the other one-host cases that were not measured again: old receipts, a ledger of 100 million transfers,
catching up from a snapshot, replacing replicas, overload, and a long uncommitted tail.
