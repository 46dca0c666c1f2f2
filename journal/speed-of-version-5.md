# The speed of release 1.4.0 on three sites

## Questions for separate machines

One host [has mispredicted these limits](three-sites.md#the-result), and cannot carry seven replicas beyond 60,000 transfers/s. So these need seven replicas and six member hosts of 8 cores:

1. Where does the time go at 25,000, 75,000 and 100,000/s, before the work on backlogs and after it?
2. Why do transfers wait for seconds when the leader's site is lost at 25,000/s?
3. Does each change of flow control hold there, in outages and surges, beside release 1.3.0?

The machines are shared virtual ones, taken as they came, and each set was returned after its runs. Their speeds differ by up to a factor of two, and change within a minute, so only runs that alternate on one set compare.

## Before the work

Commit 4ff798a8 on AMD EPYC machines with AVX2: `bank` traffic with 40 members, 2,000 connections and 1,000,000 accounts. Single runs of 15 or 20 s.
[The limits](where-the-time-goes.md#the-first-table) are 15 ms for a transfer from site c, which is its round trips and two syncs, and 190,000/s, which is 31 us per transfer on 5.8 cores.

| ms, as median / 90% / 99% | Limit | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|---|
| **Scheduled send to verified receipt, worst site** | **15** | **31 / 39 / 53** | **46 / 76 / 154** | **108 / 786 / 3,244** |
| `intake` and `response`, summed | 0.1 | 0.9 / 1.8 / 3.8 | 1.9 / 7.3 / 21 | 2.6 / 12 / 30 |
| `origin_queue` | 0 | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 1.1 | 0.2 / 22 / 192 |
| `ordering`, all origins | 0 to 10 | 17 / 27 / 42 | 20 / 41 / 74 | 36 / 76 / 178 |
| Of it, the leader's three pool stages, summed | 0.2 | 3.6 / 8.7 / 18 | 2.9 / 5.1 / 10 | 16 / 43 / 76 |
| Of it, a follower's `block_wait` | 0 | 0.1 / 0.2 / 0.3 | 0.2 / 5.1 / 20 | 0.1 / 0.4 / 125 |
| Of it, its `frame_verification` | 0.3 | 1.0 / 1.9 / 2.8 | 2.7 / 8.2 / 21 | 6.0 / 42 / 182 |
| `commit` | 2 to 7 | 4.3 / 8.2 / 14 | 9.1 / 15 / 24 | 14 / 30 / 48 |
| Of it, both syncs, summed | 2.2 | 1.6 / 3.4 / 8.1 | 2.5 / 6.0 / 14 | 2.8 / 7.0 / 20 |
| Receipts/s, and their share of the limit | 190,000 | 24,900, 13% | 73,000, 38% | 97,700, 51% |
| The echo's p99 | | 47 | 17 | 19 |

| Cores of 8: the fourth, sixth and last of the seven replicas | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|
| Computing | 1.2; 1.3; 1.9 | 2.1; 2.2; 2.3 | 2.6; 2.7; 3.7 |
| Of it, the replica thread | 0.43; 0.48; 0.64 | 0.56; 0.56; 0.57 | 0.59; 0.65; 0.73 |
| Sending and receiving | 0.6; 0.7; 0.7 | 1.0; 1.3; 1.3 | 1.1; 1.2; 1.4 |
| The test network's tunnel | 1.4; 1.4; 1.6 | 2.1; 2.7; 2.8 | 2.7; 3.2; 3.3 |
| Writing to disk | 0.1; 0.1; 0.2 | 0.1; 0.2; 0.2 | 0.1; 0.1; 0.2 |
| Stolen | 0.1; 0.2; 0.5 | 0.3; 0.7; 1.0 | 0; 0.1; 0.1 |
| Idle | 4.9; 5.1; 5.2 | 2.7; 3.3; 4.1 | 2.4; 2.8; 2.9 |
| Lemark's threads were runnable without a core for | 0.1; 0.2; 0.7 | 1.8; 2.4; 2.6 | 1.8; 2.7; 2.8 |

| Rate | Why the slowest 1% were slow |
|---|---|
| 25,000/s | 73% were due in three seconds in which the largest member's host lost 1.7 to 2.5 cores |
| 75,000/s | 56% were due in the first second, in which one origin lost 1.8 cores and had a mean `ordering` of 68 ms |
| 100,000/s | 99% were of three large members. The origins' windows were full, one slow origin had an `ordering` of 312 ms, and banks resubmitted 635,000 times |

So up to 75,000/s the machines wait for each other and for slow peers. Near 100,000/s, threads wait for cores although a third of them are idle, each handoff takes milliseconds, and the origins' windows then limit the rate.

| Hard cases, one run each | Result | Led to |
|---|---|---|
| 75,000/s with the slowest machine as the leader | 46,800/s and waits of 26 s, for the whole run | [A handover by execution speed](slow-leader-machine.md) |
| The leader's site is paused at 25,000/s; two runs | Longest wait 0.44 and 0.40 s | Nothing. [Joined copies](shared-requests.md) had already removed the waits of 4 to 8 s |
| The same at 50,000/s; killed instead | 1.6 s; 1.3 s | |
| 225,000/s for 10 s | 92,900/s, falling to 70,000 as the backlog drained. The smallest members' p99 was 1.6 s | The work on clients and origins |
| An outage of 10 s | First receipts 2 s after the restart, and then 67,800/s | The same |
| `T9` at 200,000/s of `batched` | 172,000/s after the fault, with waits of 5.6 s. No thread ran for over 0.65 of the time | A wider window |

## After the work

[The manual](../docs/performance.md#three-sites) has the runs beside 1.3.0. The rates of the faster set and the lost sites ran just before fda77f83, and the outages and surges before its allowance for a lost site.
The leader's tail ran at 7f553328, and the others at 40484ac4, whose [fix of the client](bug-client-waits-for-its-own-copies.md) the earlier runs lack.

Each column is a run of 60 s on machines that lost at most 2 cores. Their processors were not those of the first table, so the two do not compare versions.

| ms, as median / 90% / 99% | Limit | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|---|
| **Scheduled send to verified receipt, worst site** | **15** | **26 / 32 / 54** | **41 / 54 / 156** | **65 / 156 / 578** |
| `intake` and `response`, summed | 0.1 | 0.9 / 1.8 / 3.9 | 1.4 / 4.2 / 14 | 2.6 / 12 / 36 |
| `origin_queue` | 0 | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 43 |
| `ordering`, all origins | 0 to 10 | 12 / 19 / 29 | 15 / 29 / 63 | 27 / 59 / 154 |
| Of it, the leader's three pool stages, summed | 0.2 | 1.2 / 2.5 / 7.7 | 1.7 / 3.4 / 5.0 | 2.0 / 4.8 / 11 |
| Of it, a follower's `block_wait` | 0 | 0.1 / 0.2 / 2.3 | 0.2 / 3.6 / 19 | 1.4 / 13 / 45 |
| Of it, its `frame_verification` | 0.3 | 0.8 / 1.7 / 3.0 | 1.7 / 5.2 / 17 | 4.4 / 15 / 35 |
| `commit` | 2 to 7 | 3.6 / 6.4 / 9.3 | 7.0 / 13 / 20 | 11 / 24 / 42 |
| Of it, both syncs, summed | 2.2 | 1.4 / 2.9 / 6.9 | 2.3 / 5.2 / 12 | 2.8 / 7.4 / 16 |
| Receipts/s, and their share of the limit | 190,000 | 24,900, 13% | 75,500, 40% | 99,900, 53% |
| The echo's p99 | | 26 | 23 | 22 |

| Cores of 8: the fourth, sixth and last of the seven replicas | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|
| Computing | 1.0; 1.2; 1.2 | 1.8; 2.0; 2.2 | 2.4; 2.7; 2.8 |
| Of it, the replica thread | 0.42; 0.49; 0.50 | 0.50; 0.57; 0.58 | 0.59; 0.63; 0.65 |
| Sending and receiving | 0.6; 0.6; 0.7 | 0.9; 1.0; 1.0 | 1.1; 1.2; 1.3 |
| The test network's tunnel | 1.3; 1.5; 1.7 | 1.5; 2.0; 3.0 | 1.7; 1.8; 2.2 |
| Writing to disk | 0.1; 0.2; 0.2 | 0.1; 0.2; 0.2 | 0.1; 0.2; 0.2 |
| Stolen | 0.3; 0.8; 1.4 | 0.3; 1.3; 1.5 | 0.6; 1.0; 1.2 |
| Idle | 5.0; 5.1; 5.9 | 3.1; 4.1; 4.7 | 2.3; 3.3; 4.2 |
| Lemark's threads were runnable without a core for | 0.1; 0.4; 0.4 | 1.3; 1.9; 2.1 | 2.8; 3.3; 3.7 |

| Rate | Why the slowest 1% were slow |
|---|---|
| 25,000/s | 57% were due in two seconds in which the leader lost 2.1 and 2.8 cores |
| 75,000/s | 45% were due in three seconds in which one origin lost 2.6 to 3.4 cores, and had an `ordering` of 70 to 102 ms |
| 100,000/s | 67% were of the largest member. The worst seconds had a starved member host, or one origin with an `ordering` of 121 ms |

## What stands in the way

The peak of 166,000/s is 87% of the estimated limit, and the median at 25,000/s is 1.7 times its limit. The p99 is not within a factor of two at any rate.

| Missed goal | What stands in the way, and the measurement |
|---|---|
| p99 100 ms at 75,000/s, and 50 ms at 100,000/s | The slowest origin. The quorum hides a starved machine from all but its own clients, and [they leave it](slow-origins.md) only after 300 ms of lag. At 75,000/s, the best site had a p99 of 71 ms and the worst 156. At 100,000/s, threads waited for 2.8 cores while 2.3 were idle. Two later runs at 75,000/s had 528 and 360 ms, beside 7,504 for 1.3.0 |
| 100,000/s on any set | With two replicas that lost over 3 cores, the commit alone took 45 ms, and the ledger completed 76,800/s |
| 1 s after the loss of a site | The quorum then [needs its slowest machine](window-without-spare-voter.md). The run of 1.3 s preceded the client's last fix. In the two slow runs with a cut site, the longest waits came after its return; that was not analysed |
| 80% of the peak after an outage | Without resubmissions, [the first second reaches 90%](drain-after-outage.md). Then the largest members drain through two origins, and each resubmission and poll still costs their hosts [1 to 3 us](client-backlogs.md#what-stands-in-the-way-of-80) |
| 90% of the peak in a surge; small members' p99 | The runs had 91, 86 and 83% of their best seconds. 13 to 18 of the 24 load generators reported a limit, so the members' own hosts may have caused the small members' waits |
| The leader's tail in 1 s | The fault itself takes about 0.4 s, and 200,000/s is near the capacity, so its backlog drains slowly |
| 20 million transfers in 10 s | It took [8.2 s](catch-up-time.md) on one set and 19.2 s on another. The second run was not sampled |
| `batched` as fast as 1.2.0 | A follower needs 3.8 cores instead of 2.9, mostly for [permanent keys](stalls-and-key-costs.md). Clients also send four times as many batches; a run without that rule was better, and another worse |
