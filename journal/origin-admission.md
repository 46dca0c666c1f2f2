# Overload control in the replicas

[flow-control](flow-control.md) replaces the refusals, and changes the window.

## Problem

After [overload.md](overload.md), three times the capacity gave 54,500 receipts a second, with new terms, and relied on the C++ client's window. The first second
of each surge gave 65,000 to 110,000, so the loss began with the resubmissions and polls. A batch waited about 140 ms between its origin and the log, where members do not take turns.

## Steps

Single runs on three sites, with surges of 9 to 14 s and 20,000 or 100,000 accounts. Other tenants took up to 3.8 cores of a machine, and block sharing changed
between the rows, so most differences under 15% are noise. The changes were mostly measured in groups, not one by one.

| Change | Result | What it showed |
|---|---|---|
| A window by commit latency at each origin, retries answered from the log, paced reads, refusals behind a standing backlog (0574d80, 11e825a) | All members: 72,800/s. One member: the others' p99 was 241 ms | Client windows settled just below the burst allowance of twice the window, where the origin held nothing back |
| The allowance only for a brief demand (45423bd) | One member: 66,500/s, the others 96 ms. All members: 84,400/s, against 53,300 for the old replicas in the run before | |
| A queueing delay of 10 ms instead of 25, with a least window of 512 or 256 KiB | One member: 34,200 and 36,800/s, the others 59 and 100 ms | Rejected |
| 35 ms, and 640 KiB | One member: 84,700/s, the others 252 ms. All members: 66,500/s, against 81,900 | Rejected. No setting gave one member 90% of the peak and the others 100 ms |
| A fixed 25 ms for `batched` | At 300,000/s the largest member had a standing backlog of 1.1 s | The delay now grows with the ledger's byte rate, and a transfer's credit is halved (d518119). Neither cause was isolated |
| A refusal halves the client's window | Refused requests fell from 40 to 52% to 13 to 24%, but goodput did not rise: 59,800 and 65,900/s on other machines | Clients kept changing their origins, and handshakes took up to 0.4 cores |
| A client that drops transfers waits 1.5 s before it leaves an origin | Cancelled batches fell tenfold on two of three replicas. 77,500/s, and 87,800 without the change | No gain in goodput is shown |
| Client batches of at most 256 KiB, and equal turns for a member's streams | Beside a file of 250,000: small members 77 ms instead of 210, and all live payments 87 instead of 979 | |
| Clients without congestion control | 40,700/s, and falling to 25,000 | Refusals counted as calls, which paused the stream. Everything that it then delivered was about to expire |
| Such refusals count as input bytes instead | 43,400/s, falling to 40,000; 57,500 with a third of the resubmissions | Each replica refuses about 100,000 requests a second, and its network is the limit |
| Reads paced while members hold 4 MiB of credit | `batched` at half of the capacity had a read p99 of 268 to 926 ms | The signal is now a saturated window |

The new terms that I traced were handovers. One had the counter for placement: the leader's own load makes every other replica look better placed.

## Retries at another origin

| Where a copy is found | What it still costs |
|---|---|
| At the origin: open, in the log, or in the stored references | One signature check and a receipt, on that replica alone |
| At the leader, while the first copy is uncommitted | Its way to the leader |
| In a shared block, while the first copy is in flight | Network and storage. Removing it would make the leader send the rest of the block to every follower |

I considered pausing the origin that loses such a race. With identical bytes neither origin can tell that it lost, and both would pause.

Simulated receipts per second while a backlog drains, with resubmissions to random origins and a capacity of 500:

| | Burst | Leader kill | Outage | After 2 s at three times the capacity |
|---|---|---|---|---|
| Before | 285 | 381 | 322 | |
| The origin checks its log before it sends, and has the new window | 543 | 397 | 439 | |
| The leader drops copies | 543 | 398 | 441 | |
| Without that, but a signature cache for blocks and groups | 561 | 537 | 518 | 225 |
| A follower's own pool is no stall of its source | | | | 234 |
| The cache covers frames too | | | | 522 |

The last column found a feedback loop: a lagging follower subscribed again, and verified everything again. The simulator charges almost only for signatures, so it overstates the cache's gain.
The mutant that sends every retry passes the short leader-kill scenario, and fails the burst.

## A leader that orders slowly

The complaint timer restarted with every ordered batch. It now runs from each batch's sending, since a correct leader never holds more than the origins' windows.
A leader that delays everything by 18 s still stays.

## Results

At about 7b72c7d, `bank` at 25,000/s with 100,000 accounts: the median of three runs, and the worst in parentheses. The release did not alternate. In the surges a
transfer was given up after 3 s, not 30, and 1 to 21 load generators reported a limit. Other tenants took 0.6 to 2.7 cores. Every run passed the balance check and validated.
The peak was 92,300 (90,000) receipts a second, of 95,000 offered for 12 s.

| Case | Result | Goal |
|---|---|---|
| All members offer 255,000/s for 30 s | 75,300 (60,400)/s. Normal within 1 s of the backlog's end. One handover for placement in three runs. The worst small member's p99 is the timeout | Missed: 82% of the peak |
| The same for 15 s, without the client's congestion control | 32,100 (28,500)/s. Normal within 1 s of the backlog's end. One new term in three runs | Missed: 35% |
| One member raises the load to 165,000/s for 20 s | 63,300 (48,700)/s, and the others' p99 is 118 (168) ms. No new term | Missed. The goodput was 81,700 before |
| Ten times the load for 2 s | Drains at 78,300 (71,500)/s | 85% (78%) of the peak, against 80% |
| An outage of 10 s | Drains at 63,200 (55,800)/s, and is normal within 1 s of that: 9 (11) s after the restart | The rate is missed |
| Files of 250,000, for 21 s | The worst small member's p99 is 144 (157) ms | Missed |
| 10,000 old receipts a second, for 20 s | Live p99 59 (121) ms. The other cases had 47 to 69 before their fault | Missed |

## A small member at a lagging origin

In `longer_overload_spares_member_at_a_shared_origin`, two followers of five lag by up to 500 entries, and a member below its share waits for longer than the limit of 640 ms. These attempts ran with four seeds each. None was kept.

| Attempt | The member's longest wait, ms | Receipts a second |
|---|---|---|
| No change | 1,200 to 1,667 | 504 to 525 |
| An origin redirects from a lag of 50 ms instead of 150 | 945 to 2,096 | 494 to 526 |
| It never redirects | 1,180 to 1,448 | 490 to 524 |
| The leader closes no large frame while a backlogged follower lags by three heartbeats | 1,023 to 1,648 | 456 to 500 |
| Origins halve their windows for 10 s after any replica has reported a lag | 1,063 to 1,215 | 510 to 567 |
| They quarter them | 978 to 1,835 | 525 to 572 |
| The windows are always halved | 373 to 402 | 593 to 621 |

Only the last meets the limit, probably because batches then commit before these clients' resubmission after 300 ms. On real machines, a least window of 512 KiB with a shorter queueing delay had halved one member's goodput, as the first table shows.
The simulated clients also bypass the server's `BacklogLimit`, and no run of real processes has shown the delay.

## Limits

- Shares are per origin. A member that uses more origins gets more.
- A majority paces the origins, so a slower replica can lag, and delay its clients.
- Identical bytes sent to several origins at once are charged to those origins at the leader, not to the member.
- A member with at most 8 streams is only slowed down, so its own retries can fill its streams.
- A leader whose own clients have no backlog can still hand over for placement during an overload.
- A poll of an open transfer still takes history jobs. Pacing bounds their rate.
- After a step from idle to 200,000 or 250,000 `batched` transfers a second, the first second has a p99 of 170 to 280 ms. The window's start is the suspected cause.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Overload

A backlog waits at its origin, where members take turns and abandoned batches are dropped. The origin measures how long batches wait there, and reports that to its clients.

| Stage | Rule |
|---|---|
| Sockets | Each iteration writes its responses first, and then reads for at most 1 ms |
| Before parsing | Once batches keep waiting for over 50 ms, the queue is limited to what the origin sends in that time, in equal parts per member. The excess gets [`OVERLOADED`](../docs/api.md#flow-control), and a member's youngest requests get it first. A stall, a burst or a slow disk sets no limit |
| Retries | A retry joins its open original, or is answered from memory. It is ordered only if a successor in its [stream](../docs/execution.md#streams) needs its position. A poll of an open transfer probes the permanent keys, and searches no history |
| Origin to commit | The origin keeps in flight what it commits in its round trips plus 50 to 100 ms, and at least an equal share of what the ledger commits in that time. Batches that only wait for the quorum's slow syncs do not count, and a member below an equal share never waits |
| Reads | Parties take turns, in slices between the replica thread's other tasks. They are paced while writes have a backlog. Polls have their own queue, so no other read waits for them |

These controls have limits:

### Flow control

After a refusal, the replica also refuses the stream's later requests with `age_ms` until the delay has passed, since they would be out of order.
After the delay, a batch whose predecessor was refused or dropped, and not sent again, can get `OUT_OF_ORDER` without being ordered.
