# What a backlog waits for

**Problem.** On [three sites](three-sites.md#the-result), a stall beyond the banks' timer of 300 ms left a backlog for seconds, although no thread was saturated. Reads waited as long.

Three replicas on three cores reproduce that: `bank` at 12,000/s over 600 connections, with all replicas paused for 0.6 s. The backlog then lasted for the remaining 5 s of the run.
All figures from one host are single runs at a load average of 10 to 95, often with a starved load generator. So only counts and large differences mean anything.

## Four causes

| Cause | Evidence | Change |
|---|---|---|
| A copy on another connection is signed, and must be ordered on every replica for its successor's position | 19,657 replays were ordered for 85,000 transfers | [The context joins it](#copies) to the request in flight |
| All reads were paced like polls, at 2,000/s per replica, in one queue per member | 5% of 200,000/s, read twice, are 2,900/s per replica. Reads waited 22 s in such a run, without any poll | Polls have their own scheduler, and other reads get 16,000/s |
| An origin's window followed its own rate | In the simulator, the leader kept 31 batches in flight and a follower 7 | [A share of the ledger's rate](#the-origins-window) |
| A member's share of that window counted only the members with a queue | With short queues, each of many members could fill half of it | It counts all members with an open batch |

| After the stall of 0.6 s | p99 | Reads' p99 | Resubmissions | Batches refused | Replays ordered |
|---|---|---|---|---|---|
| Before | 4.4 s | 4.3 s | 102,000 | 21,600 | 19,700 |
| Joined copies and polls alone | 0.73 s | 0.62 s | 13,300 | Under 50 | 1,500 |
| All four | 0.80 s | 0.64 s | 16,900 | 1,700 | 2,600 |
| All four, with `--share-requests false` | 2.9 s | 0.77 s | 74,400 | 12,000 | 12,300 |
| All four, with `--congestion-control false` | 2.6 s | 0.97 s | 72,100 | 233,000 | 32,600 |

The load generator is unchanged: it resubmits on the next connection, and polls on another. In a surge of all members, the second and fourth change together cut the p50 of the four smallest from 342 to 83 ms, and their p99 from 856 to 293 ms.

## Copies

One client's transfers execute in order, so the successors of a joined copy must not pass its original. That is why [it was not built before](client-flow-control.md#resubmissions).

| Option | Judgement |
|---|---|
| The successors wait for the original's receipt | Only one interval of the bank's timer is then in flight, so commits of over 300 ms limit the throughput |
| A resubmission extends the original's deadline | Under a lasting overload, every transfer would be sent just after its bank has given up |
| The bank routes a reference to one connection | Another interface, which existing programs do not use |
| **Each call keeps its position in its own queue, and is checked when it is due** | Chosen. With a receipt from another call, it is answered. While another has it in flight, it waits |

`CopyDelay` limits that wait to 300 ms per transfer in total. Time in which the client's own origin is silent does not count, so a long stall sends no copies. No thread wakes another: a waiting client looks every 10 ms.

A poll with `created_at` waits for the same receipt. After 250 ms, a client sends two such polls at a time, so a transfer that cannot commit, as with full disks, still has a status.
The table costs 1.2 us per transfer, so a context with one client uses it only after its first poll.

### Timeouts in a signed stream

After a stall of 2 s, calls had timed out, and their late receipts were discarded. And each stream resent its oldest batch with no time left, so the origin cancelled it, and all successors were out of order.
Now `AbandonedRequests` shares those receipts, and a client sends no batch in its last 250 ms if others wait behind it.

| At 8,000/s | Batches refused | Replays ordered | p99 |
|---|---|---|---|
| A stall of 2 s: before; after | 47,100; 26,500 | 6,900; 2,500 | 4.3; 3.9 s |
| All replicas are down for 2 s | 38,300; 17,200 | 4,200; 1,800 | 4.7; 4.6 s |

### Slow commits

Once commits take longer than the bank's timer, the wait expires, and the copies are sent after all. With syncs of 40 to 300 ms on every replica at 14,000/s, 93,000 replays were ordered for 108,000 transfers.
The p99 was 1.6 and 4.6 s in two runs, against 3.5 s with `--share-requests false`, and 6.4 s before. On three sites, a lost site and such a survivor left 5,000 to 22,000 of 25,000/s, with commits of 0.6 to 1 s and short queues at the origins.

| Tried, in two runs each with a starved generator | Replays ordered | p99 |
|---|---|---|
| No wait for 2 s after one has expired | 77,000; 62,000 | 2.5; 5.4 s |
| A wait of up to 800 ms | 30,000; 43,000 | 4.1; 3.8 s |

Neither was kept, and [the replicas' credits](credits-and-balances.md#slow-commits) were the limit. A successor that could follow its predecessor's original without that copy would remove the cost, but changes [what a position means](flow-control.md#a-replay-must-advance-its-stream).

## The origin's window

A rate is the window divided by the latency, and the window was that rate times a target. So an origin whose latency exceeds the target falls to the floor, while the one with the least latency grows.
That is the leader, probably since its own batches skip two queues of the pool. It explains the batches that waited 1.2 s in `controlled_surge_keeps_goodput_and_starves_no_transfer`.

| The floor under congestion is 100 ms of | Seeds that fail |
|---|---|
| The origin's own rate, as before | 2 of 40 |
| The ledger's rate, divided by the voters | 1 of 60 |
| The same, also without congestion, once the window is saturated | 33 of 100 |
| **The ledger's rate, divided by a majority of the voters** | 1 of 120, and none for a wait: with seed 65, 590 newer transfers passed one |

The limit itself is at least an equal share of the ledger's rate. With a target of 75 ms instead of 50, 2 of 40 seeds fail like seed 65.

## On three sites

Single runs of commit a3eaab86, with the four changes but not the last two for timeouts, on machines that lost up to 5 cores to other tenants.
Other changes lie between the two commits too, such as the choice of origins. Only the last row had the same machines.

| Case | Before | After |
|---|---|---|
| The leader's site is paused at 25,000/s | A p99 of 3.2 s, and 265,000 resubmissions | 0.74 s, and 12,000 |
| About three times the capacity, from all members | 83,700/s; reads waited 30 s | 80,300/s; 0.9 s, with a timeout of 5 s |
| The same without congestion control | 29,600/s in an earlier run | 21,800/s. Every generator had a saturated thread |
| 180,000/s from one member | Not run | The others' p99 is 103 ms. Only 29,900/s complete: its generator was saturated, and the replicas had idle cores |
| The leader dies at 200,000/s of `batched` | Reads waited 22 s | 4.3 s, with a timeout of 5 s. So pacing was not the only cause; comparing two replicas' balances may be another |
| 100,000/s for 12 s | 81,800/s; reads waited 11.5 s | 72,800/s with a change of leader; 0.4 s |

**The goals for overload are missed.** Small members waited 0.2 to 0.3 s in a site with six members and three origins, but up to 6 s where twenty members shared one or two. Shares are per origin.
Sharing by each member's rate in the log would correct that, but lengthens the common queue. It was not built.

## What failed

| Idea | Result |
|---|---|
| Clients' windows fall to 2 batches instead of 8 | No fewer refusals |
| Each refusal extends the stream's retry delay, up to 0.4 or 1 s | Clients that never slow down got 2,000 to 4,500/s in a surge, as without it, against 11,000/s with congestion control |
| No lookup of stored references for a transfer that is later than the snapshot | No difference in two pairs of runs |

A client that signs its order and never slows down has its only fresh batches at the end of a chain whose start is about to expire. An origin can serve it only by admitting the whole chain, as [pausing](paused-streams.md) did.
On the replica, a copy with a new signature is still verified, since it may have to be ordered. A poll of an uncommitted transfer still needs a barrier and a probe of the permanent keys.

With 2,000 members at 5,000 and 9,000/s and a stall of 0.5 s, the replicas spent 2.2 and 2.8 CPU seconds on handshakes instead of 6.1 and 5.2. Neither build collapsed in those runs, so [the outage](many-members.md#clients-polls) is not shown to be gone.

Wrong guesses: that the allowance for wasted bytes held the backlog, although few batches were sent in vain, and that the simulator's failure had the same cause as the backlogs.
