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
