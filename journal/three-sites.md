# Real payments on three sites

## Questions for separate machines

Seven replicas and their clients saturate one host of 32 cores near 40,000 `bank` transfers/s, so it cannot answer these:

1. Which thread, stage or link limits `bank` with UUIDs and identities between 25,000 and 100,000/s, on seven machines of 8 cores?
2. Does a run on one host predict that limit?
3. Do the changes that follow from the first answer raise the rate at a p99 of 50 ms, beside 1.2.0 and etcd?
4. Do failovers and overload meet their targets there?

## The first answer

Commit 467c7203 on thirteen shared virtual machines of 8 cores with AVX2: seven replicas, and two member hosts in each site. Single runs, with times in ms of the worst site.
The first three have 15 s and 1,000,000 accounts, and the others 10 s and 100,000.

| `bank` | p50 | p99 | Reads' p99 | Echo's p99 | Busy cores of a follower's host | Its packets/s to peers; to clients |
|---|---|---|---|---|---|---|
| 25,000/s | 38 | 58 | 87 | 20 | 3.9 | |
| 50,000/s | 43 | 104 | 145 | 28 | 5.1 | |
| 75,000/s, of which 66,400 completed | 518 | 10,486 | 15,532 | 70 | 5.5 | |
| 1,000/s | 19 | 33 | 44 | 17 | 1.6 | 3,600; 540 |
| 50,000/s | 37 | 107 | 142 | 20 | 4.6 | 11,300; 10,200 |
| The same without reads | 32 | 72 | | 23 | 4.4 | 5,500; 8,500 |
| Over 120 connections | 33 | 81 | 117 | 22 | 4.6 | 11,600; 6,500 |
| A checkpoint every 8 ms | 40 | 124 | 120 | 19 | 4.5 | 8,800; 10,600 |
| No shared blocks | 54 | 154 | 204 | 14 | 4.4 | 8,300; 12,000 |

| Cores of a follower | `replica` | `pool` | `rpc` | `transport` | Storage | The test network |
|---|---|---|---|---|---|---|
| 1,000/s | 0.30 | 0.07 | 0.08 | 0.16 | 0.15 | 0.84 |
| 25,000/s | 0.59 | 0.61 | 0.39 | 0.32 | 0.26 | 1.81 |
| 50,000/s | 0.68 | 1.04 | 0.70 | 0.37 | 0.40 | 1.97 |
| 66,400/s | 0.74 | 1.34 | 0.76 | 0.31 | 0.62 | 1.80 |

- The profile is flat apart from Ed25519, which is a third of `pool`. Much of the cost is per event, and not per transfer.
- The network's tunnel is one thread, which is at 0.85 cores from 25,000/s on. It queues by packets, so packets cost latency.
- Reads are 5% of the requests, and cause half of the packets between replicas.
- Bursts of the largest member reach the capacity of about 70,000/s at a mean of 50,000/s, which makes that row's tail.

## The origin's window

The later runs had machines from which other tenants took up to 5 of 8 cores, and the amount changed within a minute. So only alternating runs compare, and only large differences count.

At 90,000/s the ledger collapsed while no thread was above 0.8 cores. An origin kept in flight what it commits in its round trips plus 25 ms, about 42 ms in all, but ordering and commit took over 50.
So the window fell to its floor of 1 MiB, batches waited at the origin, admission refused them, and the banks' resubmissions sustained the backlog. One host had never shown it, because its origins stay below that floor.

| `bank` at 90,000/s for 10 s | Receipts/s | p99, ms | Resubmissions |
|---|---|---|---|
| 25 ms | 69,300; 80,200 | 11,403; 8,847 | 1,615,000; 1,019,000 |
| 75 ms | 76,400; 86,800 | 9,306; 348 | 1,054,000; 12,000 |
| 75 ms, in a later build | 82,600; 88,700 | 3,359; 215 | 516,000; 2,000 |

**50 ms was chosen.** With 75, `controlled_surge_keeps_goodput_and_starves_no_transfer` fails with one of its two seeds, because one origin's batches wait 1.2 s.
That weakness exists with every value: the scenario fails in 3 of 40 seeds with 25 ms, in 2 of 40 with 50, and in 2 of 12 with 75. [Its cause](shared-requests.md#the-origins-window) was found later.

The cost is a longer queue beyond the origins during an overload, which small members share. `BacklogUsesCapacityWithBoundedLatency` states that bound, and now allows 70 ms instead of 45.

| Also tried, in single runs at 60,000 and 90,000/s | Result |
|---|---|
| An interval of 9 to 12 ms instead of 5 to 7 | A follower's host needs 0.6 cores less at 60,000/s. No gain in latency or capacity was visible |
| Four `rpc` threads instead of two | No gain |
| Polling for 200 us on the replica thread | 0.2 cores more, and no gain |

I had suspected TCP's retransmission timeout, since many p99s were near 200 ms. No host had more than 15 timeouts, most had exactly 14, and 250 ms is a bucket of that histogram.

## Overload

[Pausing streams](paused-streams.md) had looked better than refusing on one host. On three sites it collapsed, so it was removed. Two alternating pairs, with the window of 75 ms and a timeout of 5 s:

| Receipts/s from 1 s after the trigger | Refusals | Pauses |
|---|---|---|
| 165,000/s offered for 6 s | 94,900; 78,900 | 25,100; 48,400, falling to 3,000 |
| The leader's site is paused at 40,000/s | 40,100; 42,300 | 40,600; 12,100, falling to 1,200 |

The build with pauses was 15 minutes of commits later, and also had push feeds, which no client used. With pauses, requests waited 400 ms to be read while cores were idle, which is beyond the banks' timer of 300 ms. So each admitted request already had a copy.

Refusals keep the goodput, but not the waits. In the surges, 107,000 and 237,000 transfers timed out, and the smallest members' p99 was 1.1 and 4.3 s. In the second run without a site, 9,000 timed out.

## The result

Commit e4f32f4 and release 1.2.0 ran `bank` with UUIDs alternately, each with its own clients, in three sites with five member hosts: three runs of 20 s with 1,000,000 accounts and a timeout of 10 s.
All balances and traces were correct. The machines had AVX2, and other tenants took 1 to 5 of the 8 cores of each run's worst one, which varies the p99 more than most changes do.
The load generators reported a limit in five of the nine runs of 1.3.0, and in all of 1.2.0. Times are in ms.

| Offered/s | Version | Receipts/s | p50 | p99; goal 50 | Echo's p99 | Missed | Cores per replica |
|---|---|---|---|---|---|---|---|
| 25,000 | 1.3.0 | All | 36 (38) | **146 (151)**; 73 at best | 33 (46) | 0 (0) | 1.9 |
| | 1.2.0 | All | 107 (121) | 4,915 (5,440) | 43 (45) | 0 (0) | 3.1 |
| 50,000 | 1.3.0 | 50,300 (50,300) | 63 (81) | **700 (6,554)**; 82 at best | 25 (37) | 0 (42) | 2.8 |
| | 1.2.0 | 32,800 (29,600) | 5,210 (7,668) | 12,124 (12,452) | 26 (34) | 147,000 (220,000) | 3.7 |
| 75,000 | 1.3.0 | **66,400 (65,000)** | 414 (1,270) | **11,338 (11,469)** | 112 (136) | 36,000 (42,000) | 3.7 |
| 384 outstanding puts | etcd | 15,500 (15,000) | 28 (29) | 61 (62) | 13 (15) | 0 (0) | |

So no rate met the goal. 66,400/s is 35% of these machines' roofline of 190,000/s. These runs had 15 or 16 s and 100,000 accounts:

| Case | Figure | Goal | Result |
|---|---|---|---|
| The leader's site is paused at 25,000/s | Longest wait | 500 | **505 (7,912)** |
| Every member follows its feed at 25,000/s | p99 of the creditor; of the payer | 10 more, plus the distance | **246 (254)**; 212 (249). At best 78; 43 |
| 2,000 members at 10,000/s; one run | p99; that of the smallest members | 50 at 25,000/s | 37; 49 |
| 195,000/s are offered for 8 s; one run | Receipts/s; p99 of the smallest members | 90% of the peak; 100 | 76,600; **2,769** |
| The same without congestion control | | | **29,600; 6,586** |

The machines were the least contended 13 of 22. One member host then kept losing 4 cores, so it was removed and the series began again.
Before that, 25,000, 50,000 and 75,000/s had p99s of 119, 729 and 338 ms, without a miss. Commit 467c7203 alternated with the result, in three runs each:

| Median (worst) | 467c7203 | e4f32f4b |
|---|---|---|
| Receipts/s of 75,000, for 20 s | 62,500 (52,700) | 66,400 (65,000) |
| Missed in those runs | 92,000 (185,000) | 36,000 (42,000) |
| p99 at 25,000/s, for 10 s with 100,000 accounts | 74 (261) | 57 (78) |
| Reads' p99 in those runs | 135 (344) | 54 (87) |
| Cores per replica | 2.26 (2.29) | 1.87 (1.97) |
| A follower's packets/s to its peers | 10,900 (11,300) | 3,800 (4,000) |
| Cores of the load generators | 6.5 (6.8) | 5.2 (5.5) |

The answers to the questions:

1. **The limit** is 65,000 to 85,000/s on these machines, and no thread is saturated at it: `replica` and the tunnel are near 0.8 cores. A stall or a burst that delays transfers beyond the banks' timer of 300 ms brings 2,000,000 resubmissions in 20 s, each with a status poll, and the largest member's backlog then lasts.
   So the capacity under resubmission decides the p99, well below the peak. [Pausing](#overload) made that worse. The next step is to make a resubmission and its poll cheaper than a payment, on both ends.
2. **One host did not predict it.** It missed the window's limit, and preferred the design that collapsed.
3. **No rate meets 50 ms** in the median. Two runs at 25,000/s, with about one stolen core, had 43 and 44.
4. **Failovers and overload miss their targets,** most of all when the quorum needs a starved machine.

Not measured: runs of 60 s or 10 minutes, T2 and T3 on the final code, T6, T8, T9, T11, T14 and T15. In single runs of `batched` at 200,000/s, before and after the changes, the p99 was 729 and 4,882 ms, and reads waited for 10 s. The later build still paused streams.
