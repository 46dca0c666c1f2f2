# Where the time goes

## Questions for separate machines

One host [does not predict three sites](three-sites.md#the-result), so these need seven replicas of 8 cores and six member hosts:

1. Which stages make up the typical transfer and the slowest 1%, and do their threads compute, wait for a core, or wait for a peer or a disk?
2. Where do more load, batches, failovers and slow replicas break the ledger?
3. What does each change that follows from the answers gain?

## The first table

Commit 3e76b12b with `bank` traffic at full size: 40 members, 2,000 connections, 1,000,000 accounts, and seven replicas of 8 cores in three sites. Single runs of 15 s, from `time_table` of `benchmarks/sites.py`.
The machines were the 13 of 20 that lost least CPU to other tenants in a short test. The worst one of each run still lost 2.1 to 3.2 cores.

**The limit** for a transfer from site c is 15 ms: 2 to its origin and back, 10 to a leader in site a and back, about 1 until the origin has a quorum's signatures, and two syncs of 1.1.
The limit for the rate is 190,000/s: 31 us per transfer and replica, on the 5.8 cores from which these machines queue.

| ms, as median / 90% / 99% | Limit | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|---|
| **Scheduled send to verified receipt, worst site** | **15** | **26 / 32 / 61** | **50 / 90 / 387** | **77 / 412 / 1,417** |
| The same, the site with the best median | 10 | 20 / - / 55 | 29 / - / 48 | 54 / - / 553 |
| `intake` and `response`, summed | 0.1 | 0.7 / 1.8 / 3.8 | 1.2 / 3.7 / 13 | 1.7 / 7.8 / 29 |
| `origin_queue` | 0 | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 0.3 | 0.1 / 0.2 / 73 |
| `ordering`, all origins | 0 to 10 | 11.5 / 19 / 28 | 11.6 / 27 / 63 | 27 / 75 / 218 |
| Of it, the leader's three pool stages, summed | 0.2 | 1.2 / 2.6 / 5.2 | 2.0 / 4.3 / 7.5 | 7.9 / 37 / 79 |
| Of it, a follower's `block_wait` | 0 | 0.1 / 0.2 / 1.9 | 0.2 / 2.3 / 37 | 0.1 / 0.2 / 49 |
| Of it, its `frame_verification` | 0.3 | 0.9 / 1.8 / 3.6 | 1.7 / 5.3 / 23 | 2.9 / 11 / 31 |
| `commit` | 2 to 7 | 4.6 / 8.7 / 13 | 9.0 / 15 / 23 | 12.5 / 26 / 44 |
| Of it, both syncs, summed | 2.2 | 1.4 / 2.9 / 7.1 | 2.1 / 4.9 / 13 | 2.8 / 7.2 / 17 |
| Receipts/s, and their share of the limit | 190,000 | 25,300, 13% | 75,700, 40% | 96,600, 51% |

| Cores of a follower in site b, of 8 | 25,000/s | 75,000/s | 100,000/s |
|---|---|---|---|
| Computing: `replica`, `pool`, `history`, snapshots | 0.9 | 1.9 | 2.2 |
| Sending and receiving: `rpc`, `transport` | 0.6 | 0.9 | 1.1 |
| The test network's tunnel | 1.2 | 1.5 | 2.1 |
| Writing to disk | 0.1 | 0.1 | 0.1 |
| Idle, or stolen | 5.3 | 3.7 | 3.1 |
| Lemark's threads were runnable without a core for | 0.1 | 0.8 | 1.4 |

The disk rows are CPU time; the waits for the disk are the syncs above. The busiest thread was the tunnel, at 0.76 cores, and then `replica`, at 0.60.
So the machines mostly wait: for the links, for the batching interval of 5 to 7 ms, and for each other.

**Why the last ones were last:**

| Rate | The slowest 1% |
|---|---|
| 25,000/s | 75% were due in three seconds in which one member host lost 2.6 to 3.6 cores. No stage of a replica had a mean above 26 ms |
| 75,000/s | 70% were due in two seconds in which one origin, r6, had a mean `ordering` of 64 and 232 ms. Its clients stayed |
| 100,000/s | 60% were of the largest member, after the leader and r6 had slowed down. That brought 221,000 resubmissions, and reads waited 4.6 s |

In twelve further runs with faults, on machines that lost up to 5 cores, the slowest second usually had one starved origin, with an `ordering` of 70 to 230 ms. So the tail is a slower machine, and resubmissions multiply it.
That chose the work: [clients leave a slow origin](slow-origins.md), leadership leaves a slow machine, and copies become cheap.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Stages

The first five follow one another at a batch's origin. The others are [parts](../docs/architecture.md#the-path-of-a-transfer) of `ordering` and `commit`.

| `stage` | Lasts |
|---|---|
| `group_verification` | At the leader, from a group's arrival until it is verified |
| `frame_preparation`, `frame_encoding` | At the leader, while the pool prepares a frame for execution, and then encodes it and hashes its leaves |
| `block_wait` | At a follower, from a frame's arrival until all of its shared blocks are verified |
| `frame_verification` | At a follower, from having a whole frame until it has verified and executed it |
| `frame_execution` | On every replica, while the replica thread executes a frame. From release 1.4.0 on |
| `frame_delay` | On every replica, the recent mean of how much later than usual it has executed a frame. Clients avoid a high one |
| `log_sync`, `signer_sync` | On every replica, during each of the two syncs before a co-signature |

## The origins' window limits the capacity

An origin keeps in flight what it commits in its round trips plus a queueing delay. That was 50 ms up to 300 MB/s, which `bank` never reaches. Receipts/s of 100,000 offered for 10 s, in alternating runs:

| Queueing delay | On machines that lost 2.6 to 4.2 cores | Ten minutes later, with a faster execution and 1.0 to 3.2 |
|---|---|---|
| 50 ms | 69,100; 71,900; 73,100 | 91,900; 88,300; 86,600 |
| 75 ms | 83,100; 86,100; 91,000 | |
| **50 ms up to 50 MB/s, rising to 100 ms** | | 88,100; 93,400; 95,400 |
| From 30 MB/s, rising to 150 ms | | 91,900; 93,900; 92,600 |

A slow machine lengthens the pipeline, and a window that is too short for it then leaves every replica idle. The chosen rule keeps 50 ms at the brief's load.
Its cost is up to 50 ms more for small members during an overload. `BacklogUsesCapacityWithBoundedLatency` required 50 ms at 100 MB/s, and now requires 50, 75 and 100 ms at three rates, which is less strict above 50 MB/s.

## The final runs

The last question is what release 1.3.0 reaches in runs of 60 s and 10 minutes, beside 1.2.0 and etcd. Three sets of 13 machines share those runs, and each comparison stays within one set.

Commit 33bcc0cd at full size, for 60 s. Each column is the run with the median p99 of three. These machines were faster than those of the first table, so only [the runs beside 1.2.0](figures-of-a-development-tree.md) compare versions.

| ms, as median / 90% / 99% | Limit | 25,000/s | 100,000/s |
|---|---|---|---|
| **Scheduled send to verified receipt, worst site** | **15** | **23 / 31 / 56** | **60 / 129 / 922** |
| The same in the best of the three runs | 15 | 26 / 33 / 56 | 39 / 65 / 326 |
| `intake` and `response`, summed | 0.1 | 0.8 / 1.8 / 3.7 | 1.7 / 6.8 / 27 |
| `origin_queue` | 0 | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 7.0 |
| `ordering`, all origins | 0 to 10 | 11.5 / 19 / 29 | 16 / 46 / 100 |
| Of it, the leader's three pool stages, summed | 0.2 | 0.8 / 1.8 / 4.8 | 2.2 / 10 / 45 |
| Of it, a follower's `block_wait` | 0 | 0.1 / 0.2 / 1.6 | 0.2 / 4.7 / 62 |
| Of it, its `frame_verification` | 0.3 | 0.7 / 1.4 / 2.6 | 2.0 / 8.9 / 32 |
| `commit` | 2 to 7 | 3.1 / 7.1 / 11 | 12 / 27 / 48 |
| Of it, both syncs, summed | 2.2 | 1.2 / 2.6 / 5.9 | 2.2 / 6.3 / 19 |
| Receipts/s, and their share of the limit | 190,000 | 24,700, 13% | 99,200, 52% |

| Cores of a follower in site b, of 8 | 25,000/s | 100,000/s |
|---|---|---|
| Computing | 1.1 | 2.0 |
| Sending and receiving | 0.7 | 1.1 |
| The tunnel, without its kernel threads | 1.0 | 1.3 |
| Writing to disk | 0.2 | 0.1 |
| Lemark's threads were runnable without a core for | 0.3 | 1.3 |

| Rate | Why the slowest 1% were slow |
|---|---|
| 25,000/s | 71% were of the two largest members. The two worst seconds, with 38%, were those in which their host lost 4.1 and 4.2 cores, and no stage had a mean above 17 ms. The other two sites had a p99 of 39 |
| 100,000/s | 69% were due in two seconds in which a member host lost over 4 cores, and one replica was 80 to 100 ms behind. That brought most of 196,000 resubmissions |

## What stands in the way

The median at 25,000/s is 1.6 times the limit, and the rate within a factor of two. The p99 is 3.7 times the limit at best.

- **Stolen time.** In the best seconds, the p99 was 26 to 35 ms at 25,000/s, and 40 to 50 at 100,000/s. A member's own host is often the slow machine, and no choice of origin avoids that. Dedicated machines were not available.
- **The banks' timer of 300 ms.** At 100,000/s, a delay beyond it multiplies the load, and the backlog lasts for 3 to 15 s.
- **Not the replica thread any more.** At 100,000/s it ran for 0.42 to 0.49 cores, also on the leader. The tunnel, at 0.75, is the busiest thread.
- **Handovers.** Leadership left a machine with stolen time up to four times a minute, and each handover also moves the clients that avoid the leader. Its gain was never isolated from that cost.
- **Unexplained:** two of three runs at 100,000/s had their worst seconds at 23 and 24, after about 2.4 million transfers. Periodic work of the replicas was not ruled out.
