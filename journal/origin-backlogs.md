# From an origin's queue to the leader's frame

**Problem.** A design review named four causes of lasting backlogs on this path, from reading. The overload scenarios were said to fail on 11 of 36 further seeds, and on three sites the origins' window seemed to leave replicas idle.

## What the runs on three sites show

Commit 4ff798a8 with `bank` traffic, from the replicas' counters over 6 to 8 s.

| | 75,000/s with a slow leader | Surge of 225,000/s | Drain after an outage |
|---|---|---|---|
| Entries/s | 45,000 | 93,000 | 70,000 |
| Copies ordered for a successor, per second | 250 | 870 | 900 |
| Redirected for a lag | 0 | 0 | 0 |
| Cancelled at the origin; then ordered in vain, per second | 4; 3 | 9; 6 | 2,400; 970 |
| The leader's clients: receipts/s; `origin_queue`, ms | 8,800; 2 | 31,000; 2 | 2,800; 2 |
| A follower's with a backlog | 6,000 to 8,000; 15 to 20 | 8,000 to 16,000; 20 to 29 | 2,000 to 18,000; 1 to 16 |

| Suspected cause | Finding |
|---|---|
| The window does not limit many small members | Partly fixed [before](shared-requests.md#four-causes). Each member could still send one batch of any size. Fixed below |
| A backlog of 1 s needs a stored lookup per request | True, and a constant: an estimated 4% of the samples of the leader's replica thread in the first run. Not changed |
| Copies are ordered, and force checkpoints | About 1% of the entries. Not changed |
| A short lag moves every client | It occurred in none of these intervals. Not changed |

## The window

**Its share was too small.** An origin charges each batch 512 bytes more than its size, but counted the ledger's rate without them. So the equal share was about a quarter too low for `bank`. Both now count alike.

**Jitter is no queue.** The window aimed at a mean latency of the round trips plus 50 ms. A preempted machine spends that on its stalls, and the others then run out of work.
A fixed 100 ms [gained a fifth on such machines](where-the-time-goes.md#the-origins-window-limits-the-capacity), but made small members wait on steady ones too.
Now the equal share also covers the last 0.4 s's mean latency minus its least, up to 100 ms in all. With a constant latency nothing changes, so the tests of the 50 ms are unchanged.
In `LimitCoversJitterOfPreemptedStages`, three stages that each pass 100 MB/s between their pauses complete 73 MB/s instead of 59.

These two changes alone, on three sites with 105,000/s offered for 8 s, in alternating runs. Other tenants took much CPU from the member hosts.

| | Receipts/s | Smallest members' p99, s |
|---|---|---|
| Before | 91,800; 76,100; 75,800 | 4.6; 5.8; 5.5 |
| After | 96,900; 96,100; 92,700 | 1.7; 0.6; 6.4 |

**Equal rates.** In the simulator, a follower does not verify its own blocks. So the origin with the least rate has the most work, falls behind the quorum, and then gets a still lower rate.
It began because an origin with a short latency kept the floor of 1 MiB, while the others' fell. Now the floor follows the ledger's rate at every origin with a backlog, except during a stall.

The first scenario is `controlled_overload_spares_member_that_ignores_redirects`, with a limit of 640 ms. The second is `controlled_surge_keeps_goodput_and_starves_no_transfer`. Rows were measured at different steps of the change.

| Variant | First: seeds over the limit; worst wait, ms | Second: seeds that fail |
|---|---|---|
| Before | 5 of 10; 1,624 | 0 of 10 |
| An origin never redirects | 5 of 10; 1,374 | |
| It redirects only unsent batches | 5 of 10; 1,539 | |
| Jitter also widens the term of the origin's own rate | 4 of 10; 1,944 | 2 of 10 |
| The floor follows the rate during a backlog, at 100 ms | 3 of 10; 2,401 | 1 of 10 |
| At 60 ms | 0 of 10; 401 | 5 of 10 |
| At 80 ms, but only above a latency of 50 ms | 6 of 20; 1,614 | 0 of 20 |
| At 80 ms | 0 of 10; 447 | 12 of 100 |
| That, and half of the leader's own rate | 0 of 10; 411 | 3 of 40 |
| At 100 ms, and the leader's floor assumes that all voters are origins | 1 of 20; 1,035 | 1 of 40 |
| **At 80 ms, with that floor of the leader** | 0 of 20; 407 | 0 of 100, before the drain |

The leader's batches skip the origin's compression and the leader's verification, so an equal window gives it about twice the rate. The simulated goodput rose from about 620 to 650 a second.
The floors are capped at 1 MiB, so this part changes a follower's window only below about 45 MB/s. On three sites the leader's clients still get more than the others, from the term of its own rate.

**Not built:** pacing the ledger by its slowest follower. That bounds every lag, but one preempted machine would then set the capacity. So an origin that is slower than the quorum still lags and redirects.

## Bounds

| Before | Now | Test |
|---|---|---|
| A member below its share could send a batch of any size, so 160 members put five windows in flight | Beyond three windows, only a member whose whole demand is below its share sends | `first_batches_of_many_members_add_up_to_no_further_windows` |
| While the window was full, every event tested every waiting member | A member that has failed is tested again after a commit or a tick | `WaitingMembersAreTestedOnceUntilTheyResume` |
| After an outage, the queued successors of a cancelled batch were ordered to get `out_of_order`. That also used up the member's allowance for wasted bytes, which delays its other batches | The origin remembers the dropped positions, and answers itself | `origin_does_not_order_successors_of_a_cancelled_batch` |

| Left as it is | Reason |
|---|---|
| Finished batches stay behind a waiting one, and each tick scans them | The tick has 0.5% of the replica thread. They collect only while a leader omits a batch, until the complaint |
| `FairQueue` never erases a key | At most 256 per member. Erasing would allocate for each batch at a light load |
| `RetryLookup` starts any number of jobs | Credits bound them. One at a time would serialize the disk reads of a repeated file |
| Its lookup for a first attempt | A test against the snapshot's time must allow 5 s of skew, and snapshots came every 8 s. A probe on the replica thread would visit every run of the key |

## An idle origin refused requests

Seed 3 of `controlled_backlog_drains_after_outage` had refusals after the backlog had drained. For 400 ms, an origin answered nothing but `OVERLOADED`.
Each new request was younger than the recent ones, so it was refused, and only an admitted request tested whether the origin was idle. Now every request does. The test is `RefusedRequestsDoNotKeepTheLimitOfAnIdleOrigin`.

## Seeds 1 to 100

| Scenario, unchanged | Seeds that fail |
|---|---|
| `overload_keeps_goodput_and_spares_small_member`, `controlled_overload_spares_small_member`, `controlled_surge_keeps_goodput_and_starves_no_transfer`, `longer_overload_spares_member_at_its_own_origin`, `backlog_drains_after_every_burst`, `controlled_backlog_drains_after_outage`, `slow_disks_cause_no_refusal` | None |
| `backlog_drains_after_leader_kill` | 7 and 61, in its precondition of a backlog with resubmissions and polls. Seed 7 did so before |
| `backlog_drains_after_outage`, and the two overloads of 6 s | Not completed |

## Wrong guesses

- That the two scenarios of small members still failed on many seeds. That figure belongs to [a change that was not kept](one-batching-interval.md). The first had 0 of 20 even seeds over its limit before this work.
- That the redirects caused the long waits. Without them, the member waits for the lag instead.
- That ten seeds could choose a floor. The first choice failed 12 of 100.

## What remains

`tests/known_issues/test_overload.py` shows a slow origin, a crowded origin, and copies that are ordered for their successors. The [outage with 2,000 members](many-members.md#clients-polls) has no test, because the simulator has no handshakes.
