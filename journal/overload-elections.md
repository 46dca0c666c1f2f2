# Timeouts under overload

## Problem

Three observations: on seven machines at 200,000/s, a lagging follower distrusted a correct leader. With a full uplink, the leader sent six streams instead
of four, and one follower subscribed to it 138 times in 60 s. And seven replicas on two contended cores had three elections.

Each cause below has a scenario in `overload_scenarios.cc`. The simulator had no bandwidth, which is why it had found none of them; it now can limit an uplink.

| Cause | On the old code | Change |
|---|---|---|
| The leader dropped a relay that was 120 ms behind, and a follower left one that was silent for 150 ms. Both add a copy to the uplink that caused the lag | `congested_uplink_keeps_its_relays` fails | A site always has a relay. The leader swaps it for a replica of that site which is further, or which keeps up while the relay reports a backlog. Silence must last 450 ms; a gap in the frames still counts after 150 ms |
| The frames of a new subscription queue behind up to 12 MB of the old one's. They missed the stall timeout, so the follower subscribed again, behind both | `frames_of_previous_subscription_are_no_stall` never converges | Old frames count as progress, for at most 10 election timeouts |
| Four stalls, or 7.5 s without a commit at this follower, made it distrust the leader, even if its own pool or disk was the cause | `lagging_follower_trusts_leader_that_commits` fails | No distrust for a stall while certificates advance. It could never have deposed such a leader, and only cut the follower off |
| Timeouts counted the time in which the replica did not run. After a pause of the host, followers elected before they read their sockets, and the leader failed check-quorum | `pause_of_all_replicas_causes_no_election` fails | `RunningClock` counts at most one heartbeat interval between two ticks. It replaces two local limits of that kind |

The clock needed one more change. A leader that resumed from a pause used to fail check-quorum at once. Now it would have taken its followers' later term
for a failed election, and deposed its successor. Heartbeat replies therefore say whether the follower has a leader.

Ledger time still uses the plain monotonic clock, since it extrapolates the peers' wall clocks. The election timeout is unchanged, and a replica that runs
measures it as before.

## Results

Single runs, with all changes together.

| Run | Result |
|---|---|
| Seven machines at ff50630, 200,000/s offered, the leader's uplink capped at 162 MB/s | A steady 172,000/s on three streams, with no stall and no distrust |
| The same machines, five leader faults 15 s apart | The rate recovered after each, with no distrust. The 20 s before the first fault ran at only 110,000/s with three stalls, which is not explained |
| Seven replicas, the load generator at 40,000/s and eight busy loops, all on two cores, for 20 s | No election, nor after three pauses of all replicas for 1.5 s |
| The same cluster when idle, its leader paused four times | A successor after 284 to 345 ms, and no second election at the resume |

## Not reproduced

The three elections on two cores did not recur before the change, in one run with the load generator on the same cores (40,000/s for 20 s) and one with it
elsewhere (60,000/s for 15 s). So the pause is a cause that the scenario shows, but not one proven for that run. A leader that alone gets no core for 300 ms is
still replaced.
