# Wakeups, intervals and the leader's replica thread

## Problem

On [three sites](three-sites.md), `bank` had a p50 of 26 to 40 ms at 25,000 to 50,000/s, and collapsed near 100,000/s. The goals were fewer waits, and a replica thread below 0.6 cores at 100,000/s.
**No change here is shown to move the p99 on three sites,** where other tenants varied it severalfold from one minute to the next. The figures are from one host, and the gains are small.

Two runs at 100,000/s showed the limit. The leader's replica thread ran for 0.77 and 0.79 of the time, and waited for a core for 0.17 and 0.13, while two cores idled. The followers' ran for 0.50 to 0.69.
Each of the leader's three pool stages then took 6 to 11 ms instead of 1, because its completion queues behind everything else.

## Method

`benchmarks/sites.py --one-host` on 32 otherwise idle virtual cores, with 2 `rpc` and 4 `pool` threads, a switch for each change, and three alternating runs of 4 or 5 s. Times are ms of site c, and cores are sums over the replicas.
For `bank`, seven replicas ran 15,000/s with shared blocks and an interval of 6 ms, as at 75,000/s. `batched` had three replicas and 120,000/s.
An earlier series at 30,000 and 200,000/s saturated the host, and ranked the variants at random. The last two changes that were kept had a later series with seven replicas, on a noisier host.

| `bank` | p50 | Median second's p99 | Cores of `replica` | With `pool`, `transport`, `log`, `signer` | Their context switches per ms |
|---|---|---|---|---|---|
| Before | 27.0, 26.9, 26.4 | 34.0, 33.0, 32.5 | 2.29, 2.24, 2.11 | 6.38, 6.26, 5.83 | 63, 62, 63 |
| Completions run on their jobs' threads | 27.0, 26.9, 26.6 | 34.0, 33.8, 33.0 | 1.60, 1.61, 1.48 | 6.26, 6.19, 5.79 | 60, 59, 60 |
| Messages too, on `transport` | 27.3, 27.0, 26.6 | 34.3, 34.6, 32.1 | 0.99, 0.96, 0.87 | 6.13, 5.98, 5.66 | 54, 54, 54 |
| That, with an interval of 4.5 ms | 26.1, 25.2, 24.7 | 33.9, 31.8, 31.2 | 1.23, 1.13, 1.04 | 7.10, 6.78, 6.41 | 63, 65, 64 |

| `batched` | p50 | Median second's p99 | Cores of the clients | Of `rpc` and `worker` |
|---|---|---|---|---|
| Before | 27.9, 29.6, 27.6 | 33.5, 36.9, 33.5 | 4.8, 5.0, 4.7 | 2.6, 2.7, 2.6 |
| Completions and messages on their own threads | 29.1, 29.6, 28.7 | 35.6, 37.9, 34.6 | 4.7, 4.9, 4.6 | 2.5, 2.6, 2.5 |
| That, with shorter pacing in clients | 28.3, 27.9, 27.1 | 35.1, 33.8, 34.3 | 5.2, 5.2, 5.0 | 2.8, 2.8, 2.7 |

## Kept

| Change | Its own effect |
|---|---|
| The interval grows by 1 ms per 50,000 batches/s instead of 25,000 (1e277bba) | 1.5 ms less of it gave 1.2 to 1.9 ms of p50, for 0.11 to 0.14 cores per replica. So that a starved replica does not pay that, the interval that follows the pool's waits now starts at 25,000 batches/s, and reaches 12 ms at 100,000. That part is not measured |
| A client's interval grows with the ledger's rate only until its batches have five transfers (4b6cf425) | 0.8 to 1.7 ms of p50, for 0.4 cores of the clients. On the saturated host, together with shorter intervals on the replicas, it was 9 to 17 ms worse |
| Each thread remembers the last path node of each height (30769206) | Checking a proof of 17 hashes takes 0.5 us instead of 2.1 for neighbouring receipts of one commit, and 0.8 for every seventh, in a loop. Members that share a thread of `lemark bench` share these nodes, which saves each at most 1.6 us |
| A compact frame is copied once, and not for each subscriber (1a085754) | Not measured alone. All copies were 4% of the leader's replica thread at 100,000/s |
| `sender` takes over the sends once the replica thread has not slept for 2 ms (88d77398) | With every send on it, at 30,000/s, the busiest replica thread fell from 0.48, 0.52 and 0.53 cores to 0.44, 0.45 and 0.47. But `sender` used 0.08, and in the two quieter runs the p50 rose by about 1 ms. So it waits for a backlog. No run here had a saturated leader, so the gain in capacity is not measured. Nor is that of merging the queued control messages to a peer into one write |
| Clients avoid the leader if other sites are remote, and two followers are as near (3a2ab256) | At 30,000/s, the p50 fell from 34.8, 28.0 and 27.3 ms to 34.0, 26.1 and 25.9, and the busiest replica thread by 0.02 to 0.03 cores. `batched` at 100,000/s gained 0 and 1.1 ms in two runs; in the third, other tenants disturbed it. In sites of 3, 2 and 2, each follower then serves a sixth of the load. The leader no longer has own clients whose backlog would suspend its placement |

The load generator's first second is still the worst of `batched`, with a p99 of 60 to 73 ms. Its cause was not isolated.

## Built and removed

**Tasks on their callers** (d59aadc3). While the replica was idle, a thread that had a message or a completion ran it itself, and a pool thread took the job that this submitted. That removes about half of a transfer's handoffs.
I expected 1 to 4 ms. It saved 14% of those threads' context switches and 3 to 4% of their CPU time, no latency of `bank`, and cost `batched` up to 1.2 ms. The likely reason is that the replica's state then moves between cores.
Four runs on three sites were no better than without it. A stall of the replica would also have stopped a third of its keepalives. So handoffs are not where a healthy machine spends its latency: by calculation, the two intervals are 6.4 of site c's 27 ms, and the round trip is 10.

| Also tried, without a commit | Result |
|---|---|
| Time slices of 20 ms for background threads and 8 for the pool, so that any waking thread preempts them | The same latency and CPU time |
| Reno and receive windows of 2 MiB on peer sockets | Nothing beyond the noise of the saturated series. In one snapshot, BBR had left its start on one of six links, and paced it at 38 MB/s. Its windows were 22 to 41 packets, where Reno's decay to 10 |
| The replica thread sends blocks itself, without `transport` | 0.03 cores more on that thread per replica, and no gain |

## Not built

| Option | Reason |
|---|---|
| The leader keeps a late origin's blocks in its frames | Beside starved origins, healthy followers waited only 0.1 to 0.5 ms for blocks on average |
| Blocks that arrive just before the checkpoint | One large frame would replace several pipelined ones, and its serial stages would take what the alignment saves |
| Link-time optimization | Our own code is under half of the samples, most of them cache misses, and every test program would link more slowly |
