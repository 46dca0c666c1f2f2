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
