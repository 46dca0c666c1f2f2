# Figures of a development tree on three sites

These were measured on [a tree that was never released](unreleased-features.md), between 1.3.0 and 1.4.0. They are the only ones of etcd, feeds, 2,000 members, chained faults and runs of 10 minutes.
Each is the median of three runs, with the worst in parentheses, and **bold** if it misses its goal.

## Three sites

The replicas are shared virtual machines of 8 cores (AMD EPYC) in sites of 3, 2 and 2, with round trips of 5, 10 and 15 ms. Each site has two member hosts, nobody places the leader, and the worst site's latency counts.
[cli.md](../docs/cli.md#traffic) defines `bank` and `batched` traffic: 40 Zipf-skewed members, UUIDs and 5% reads. `benchmarks/sites.py --cases CASE` runs each case, here on a development tree with [three further changes of flow control](unreleased-features.md). Times are in ms.

Three sets of 13 machines shared the runs. They were the least contended 39 of 56, and other tenants still took 0.9 to 5.2 cores of a run's worst one. That varies the p99 more than most changes do.
In most runs some load generator reported a limit. The echo is plain TCP on the same paths at the same byte rate.

![p99 against the offered rate for each traffic](rates.png)

| `bank` for 60 s, with 1,000,000 accounts | Receipts/s | p50 | p99; goal 50 | Echo's p99 | Cores per replica | Share of the roofline |
|---|---|---|---|---|---|---|
| 10,000/s, for 20 s | All | 27 (28) | **109 (110)** | 36 (78) | 1.1 | 5% |
| 25,000/s | All | 23 (26) | **56 (82)** | 32 (32) | 1.5 | 13% |
| 50,000/s | All | 26 (28) | **75 (90)** | 22 (108) | 2.0 | 26% |
| 75,000/s | All | 36 (36) | **150 (166)** | 60 (85) | 2.4 | 39% |
| 100,000/s | All | 53 (60) | **922 (3,047)** | 66 (67) | 2.9 | 53% |
| etcd for 20 s, with 384 outstanding puts | 14,200 (12,000) | 34 (36) | 65 (100) | 19 (34) | 0.9 | |

No rate met the goal of 100,000/s at 50 ms, and no transfer was missed. The roofline of these machines is 190,000/s, and the least latency 15 ms. The runs at 10,000/s and those of etcd alternated, during the heaviest contention of their set.
[The journal](where-the-time-goes.md#the-final-runs) shows where the time goes: the slowest 1% mostly wait for a machine that has lost CPU time, and banks' resubmissions multiply that near the capacity.

| `batched` for 15 s, with 100,000 accounts | Goal at 50 ms | p50 | p99 | Echo's p99 |
|---|---|---|---|---|
| 200,000/s | 400,000/s | 40 (43) | **179 (289)** | 26 (30) |
| 300,000/s; one run of 10 s | | 152 | **1,335** | 24 |
| 100,000/s, incompressible | 150,000/s | 32 (33) | **82 (157)** | 93 (103) |

### Version 1.2.0

These runs alternated with those above, on the same machines and with that release's own clients. A transfer is missed after 10 s.

| Offered | Receipts/s | p50 | p99 | Missed | Cores per replica |
|---|---|---|---|---|---|
| `bank`, 25,000/s | All | 31 (36) | 467 (590) | 0 (0) | 2.0 |
| `bank`, 50,000/s | 47,300 (47,200) | 1,344 (1,630) | 11,403 (11,665) | 104,000 (112,000) | 2.9 |
| `batched`, 200,000/s | All | 41 (58) | 170 (209) | 0 (0) | 2.6 |

For `batched`, that tree is no faster and needs 3.1 cores. Its replicas need 1.6 to 3.2 times the memory: 1.8 GB against 0.9 at 50,000/s.

### Faults and scale

The load is `bank` at 25,000/s. Unless stated, a run has 10 to 15 s and 100,000 accounts.

| Case | Figure | Goal | Result |
|---|---|---|---|
| 10 minutes with 1,000,000 accounts; one run | p99 of writes; of reads | 35; 25 | **78; 75**, with 14 new terms |
| Site a is lost; one run | The same | 45; 35 | **65; 66** |
| The leader is killed | Longest wait | 500 | 151 (183) |
| The leader's site is paused | | 500 | **1,501 (2,101)** |
| A follower is preempted for half of the time | p99 during the fault | 100 | 87 (98) |
| All replicas are killed and restarted; one run | First receipt | 2,000 | 1,376; 1,314 transfers passed their timeout of 5 s |
| Every member follows its feed | p99 of the creditor; of the payer | 10 more, plus the distance | 75 (91); 82 (89) |
| 2,000 members; one run | p99; that of the smallest members | 50 | **88; 185** |

The validator's lag had a p99 of at most 207 ms without faults, and 513 with them. The goals are 250 and 1,000.

### Overload

A surge lasts for 6 s, and its transfers are abandoned after 5 s. The load generators were a limit.

| Case | Figure | Goal | Result |
|---|---|---|---|
| All members offer 270,000/s | Receipts/s | 90% of the peak | 128,000 (114,000) |
| | p99 of the smallest members | 100 | **1,180 (2,540)** |
| The same from clients without congestion control; one run | Receipts/s | 90% of the peak | **38,600** |
| One chained run of 90 s: 250,000/s for 2 s | Most receipts in a second; worst second's p99 | 150,000 | 171,000; 3,179 |
| Then two leaders are killed, 20 s apart | Worst second's p99 | | 121; 150 |
| Then a site is lost, and a survivor's syncs take 40 to 300 ms | Longest wait | | **9,615**, with no transfer missed |
