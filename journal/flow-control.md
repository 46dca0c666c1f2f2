# Flow control at the origin

It replaces `BacklogLimit`, and changes the window of [origin-admission](origin-admission.md).

**Problem.** `bank` traffic at 25,000/s on one host completed 14,677/s, at a p99 of 41 s and with about 974,000 resubmissions. Section "Measurements" of
[client-streams](client-streams.md) suspected the streams. Also, `BacklogLimit` reacted to absolute latency: with one slow disk in the quorum, it refused a light load.

## A replay must advance its stream

A resubmission on another connection is signed again at a new position. It made no entry, so every successor in flight was `out_of_order`, and their delay caused more resubmissions.

| Option | Result |
|---|---|
| Advance the stream without an entry | Unsafe by itself. No root covers a skipped batch, so a leader could give two followers different states under one root, and one of them would reject later frames for good |
| A successor signs its predecessor's reference | A funding before that predecessor could be overtaken, so it must name all open predecessors. Every replica would probe the disk for each |
| Send the replay in the successor's frame, as a witness | The leader learns of a replay only at execution, when the next frames are already assembled |
| Give the replay an entry | A new kind of leaf in every feed and verifier, or an AM05 for a payment that has settled |
| **Advance the stream, and cover the batch in the frame's checkpoint leaf** | Chosen. Such a frame always ends with a checkpoint. Clients and verifiers do not change |

The batch must then reach the leader, which a retry should not. So the origin answers it from memory, keeps it in `ReplayedBatches`, and sends it only ahead of a successor that follows it.
A successor still takes a second attempt if it follows over 2 MiB of consecutive replays, which is cheaper than ordering them, or if it moves to another origin than its predecessor.

An advance is exempt from the allowance for wasted bytes, since a position advances its stream once. A bad origin could have cycled through 17 old streams of one set for free, so a replay evicts only a stream that is older than its original.

## One controller

`AdmissionController` measures the wait from a request's arrival until its batch leaves for the leader. That excludes syncs and round trips by construction.

| Option | Result |
|---|---|
| Refuse while the oldest batch has waited too long | Not built. It admits everything or nothing, so it cannot prefer old transfers |
| One controller per member | Not built. When the replica thread is the bottleneck, every member's batches wait, and small ones would be refused too |
| **One per origin, whose budget the waiting members share** | Chosen |

The target is 50 ms, not the 20 ms of the first plan: the libraries back off from 20 ms on, so they meet no refusal, and fair queueing keeps a member's queue from delaying others.
A limit starts only after two periods of 100 ms in which the queue did not shrink, since the first period after an election always has long waits.

The queue is judged by its length over its rate. The delays of departed batches showed it so late that a simulated origin had collected 2 s of work first.

**Old transfers first.** My first rule let a request's limit grow with its age, up to twice the base. In the simulator it changed nothing: a commit empties the queue, and whichever retries arrive next fill it.
Now each member has an admitted fraction, which adapts over 0.3 s, and only requests in that fraction of its recent ages pass. Of about 1,170 transfers, at most 183 to 312 passed an older one, against 624 to 773 without ages.
With resubmissions to random origins it was 508 to 619, against 799 to 886.

**The retry delay** was half of the queue's drain time, and so 20 ms for each of hundreds of refused streams. Refusals now get consecutive times, at the rate of the member's queue.

## The window

`CongestionWindow` stays: without it the backlog would wait at the leader, where members take no turns. Three of its rules depended on absolute latency.

- **It learned its base latency.** An origin that joined an overload learned the congested one. Its rate, over 40 ms, also took one large commit for a high rate. One simulated origin reached 270 batches in flight beside others with 30.
  The base is now computed from the links' round trips, and the rate spans at least one latency.
- **Batches that waited for slow disks filled it.** The gap between commits would reveal slow syncs locally, but it also grows with the frames of an overloaded ledger. So it uses the sync times that the voters report.
- **The floor of 1 MiB** was 300 ms or more of work on a slow ledger, which is the banks' resubmission timer. While batches take over 100 ms beyond the round trips and syncs, it now falls to 100 ms of work, but not below 256 KiB.

At full load, a follower outside the quorum still drifts behind, since nothing leaves it slack. So it redirects, now also its open batches. It times only entries that the quorum has committed; before, a slow quorum counted as a lag.
An origin whose own large batch is still arriving on a slow link keeps it.

## Not done

A resubmission with the same bytes skips the signature check, as before. One that is signed again does not: it may have to be ordered for a successor, and a bad signature must get `BAD_SIGNATURE`.

## Measurements

All are single runs on a shared host with a load average of 60 to 160, so only counts and large differences mean anything. The load generator was a limit in each.

Three replicas, `bank` at 4,000/s over 400 connections, and 40,000/s more for 3 s. Each build has its own clients, whose flow control changed too.

| Build | Missed | p99 | Resubmissions | Batches ordered in vain | All answered after |
|---|---|---|---|---|---|
| Before | 7,760 | 45 s | 726,584 | 129,552 | Over 30 s |
| A replay advances its stream | 0 | 13 s | 118,831 | 1,099 | 21 s |
| Everything | 0 | 12 s | 272,656 | 2,247 | 17 s |

So the streams were the cause. About 21,000 replays were ordered for a successor in each of the last two runs.

| Case | Result |
|---|---|
| Simulator, three times a capacity of 500/s, clients that never slow down | 482 and 553 receipts/s. A small member waited at most 346 and 462 ms |
| The same at a shared origin, where the small member had waited 1,200 to 1,667 ms | 388 ms if it follows a redirect, and 1,432 ms if not |
| One site lost and syncs of 100 ms, 2,000/s | No refusal, and a p99 of 569 ms |
| Seven replicas on four contended cores, 2,500/s and a surge of 15,000/s | 2,545/s during it, and normal afterwards. With 500 connections those cores carried only 1,587/s before the surge, and 1,418/s during it |

### The RPC threads

One replica at 3,600 requests/s over 290 connections, in three alternating runs.

| Change | us per request | Context switches per request |
|---|---|---|
| None | 163, 143, 134 | 2.0, 2.1, 2.0 |
| Unknown fields are discarded only if there are any | 168, 150, 130: within the noise. In a profile, protobuf's reflection had about 3% | Unchanged |
| A loop sleeps only if over 1.25 events are due meanwhile, and then for up to 1 ms instead of 0.3 | 145, 123, 104 | 1.4, 1.4, 1.0 |

A sleep is itself a wakeup. At this rate, the old one usually ended before any request had arrived.

### A reconnect storm

Two generators opened connections to three replicas as fast as they could, which was 7,300 in 17 s, beside 1,000/s on established ones. The median latency of those went from 6 and 8 ms to about 11 and 15.
With the storm's handshakes at a low priority, it went from 6 and 5 ms to about 11 and 7. [A later run](request-cost.md#a-reconnect-storm) reached 20,000.

## Changed tests

| Test | Change and reason |
|---|---|
| `longer_overload_spares_member_at_a_shared_origin`, an expected failure before | Its small member now follows `NOT_LEADER`, as the API asks. It used to wait for its timer, which no redirect can help. The other members and the limit are unchanged |
| The simulator's `PromiseChecker` | Receipts show no skipped batch. So it gives the model those predecessors whose references all have earlier entries |
| `GeneratedHistoryTest`, `BatchCannotOvertakeItsPredecessor` | A replay in order now counts as executed |
| `CongestionWindowTest` | It passes the network's latency, which the window no longer learns |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits per party

| Resource | Default | Beyond it |
|---|---|---|
| Batches that reach the leader and neither add an entry nor advance their stream, such as expired ones | 2 MiB per second, shared by the members that send any | The member's batches are delayed |

| Resource | Default | Beyond it |
|---|---|---|
| Input bytes, with 16 KiB per refusal, and admitted credit | 1 GB per second each | Delayed |

| Resource | Default | Beyond it |
|---|---|---|
| Transfers in replayed batches of more than one | About 100,000 per second | Delayed |

| Resource | Default | Beyond it |
|---|---|---|
| Waiting batches of up to 20 KiB, while the replica is [overloaded](../docs/architecture.md#overload) | An equal share of what it sends in 50 ms, and twice that for the oldest | The same, for a request with `age_ms` or a member with over 8 streams |

A batch's credit is its size plus 4 KiB for its signature. Admission adds its decompressed size, and 512 bytes per further transfer.
Execution limits each member's [accounts](../docs/execution.md#limits).
