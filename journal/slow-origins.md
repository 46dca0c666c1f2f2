# Clients leave an origin that is short of CPU

## Problem

The quorum hides a slow replica from everybody but its own clients. In [the first table](where-the-time-goes.md#the-first-table), the slowest seconds had one origin whose `ordering` took 70 to 230 ms.
Its clients stayed: the rules required 300 ms of uninterrupted lag or of unanswered batches, and a preempted machine catches up between its pauses. Those that left came back after 4 s, to try it with real payments.

## Options

| Signal | Result |
|---|---|
| The client's own latency at each origin | Not built. A client uses one origin, so it has nothing to compare, and learns of a recovery only by sending payments there |
| The delay of link probes | Not built. There are four samples per link in half a second |
| Stolen time | Not built. It misses quotas, other processes and a saturated network |
| **How much later than usual a replica executes frames** | Chosen. It has some 200 samples a second without any client, and covers the network, the pool and the replica thread |

Each replica reports that mean. A client compares it with the median, so a false report marks no other replica, and at most a minority is avoided.
It keeps sending to the old origin until the new one has accepted its stream.

## Measurements

Three sites at 40,000/s for 10 s, with one replica of site c on a machine known to be contended. Three alternating runs, p99 in ms:

| Margin; groups per poll | Site c | Worst site |
|---|---|---|
| Off | 170, 97, 164 | 170, 111, 164 |
| **6 ms; 3** | 65, 134, 134 | 87, 175, 159 |
| 3 ms; 5 | 87, 142, 136 | 110, 193, 246 |

The signal followed the harm: without moves, the replica that reported 46, 29 and 23 ms had an `ordering` of 78, 47 and 32. But only in the first round was a single machine slow.
In the others, most replicas and member hosts lost 2 to 5 cores, so no origin was better, and **these runs show no gain in the median**.

With one follower of site a preempted for half of the time (`T6-follower-preempted`, 25,000/s, one run each), that site's p99 fell from 140 to 85 ms.

## Three mistakes

**A round's first answers were compared with the previous round,** or with zero. So whenever the whole ledger slowed down, the nearest replicas lost their clients. The unit tests showed it, but I had run an old binary. Now only answers of one round count.

**Moves hurt near the capacity.** They cost handshakes and resends, and the other replica of the site gets twice the load. Alternating runs of 10 or 12 s, with the worst site's p99 in ms:

| Rule | Rate | Off | On |
|---|---|---|---|
| At once, if the median is at most 8 ms | 75,000/s | 913, 680, 717 | 967, 1,286, 1,188; 1,278, 893, 2,245 |
| After 300 ms, at most 6 ms | 35,000/s | 101, 60, 1,122 | 186, 154, 264 |
| | 70,000/s | 1,311, 598, 381 | 598, 142, 852 |
| **After 300 ms, at most 10 ms** | 35,000/s | 252, 129, 107 | 219, 204, 123 |
| | 65,000/s | 946, 569, 733 | 848, 358, 348 |

With 6 ms, clients stayed on replicas that reported 35 to 43, since the median was about 6 already. The chosen rule won all three pairs at 65,000/s and lost two of three at 35,000/s.
**In the runs with 300 ms, an incomplete round could restart that wait,** which a unit test showed afterwards. So their clients left less often than they do now.
The machines' contention changed more between runs than either difference, so **the gain is not established.** It cannot help when a member's own host is the slow machine, or both replicas of a site.
