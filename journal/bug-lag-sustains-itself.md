# A lagging follower or site never caught up under load

**Found by** an independent tester (a model) under load. After a pause of 2 s, a follower whose link carried 1.5 times the load fell further behind for as long as the load lasted.
So did a site of three, when the leader's uplink carried three times the load.

**Cause.** A lagging follower got each batch twice: in a whole frame, and from its origin as a block that expired unused. And all lagging followers took their whole frames from the leader.

**Fix.** A follower announces its lag in a `BacklogNotice` (format version 3). Origins then send it no blocks, and its source sends whole frames. `CatchUpRouter` spreads lagging followers over the healthy voters,
and moves one to the next source if its lag does not shrink.

**Attempts that failed.** Returning to the leader on catching up made followers alternate twice a second, and each return left frames on the leader's uplink that starved the last follower.
They stay until no replica has lagged for 16 election timeouts. A lagging follower also subscribed again, and doubled its queue, when a requested block waited behind whole frames.

**Cost.** For 4.8 s after a lag, a follower's frames can take one more hop. Each change of source wastes up to one send window of 12 MiB.

**A related lead, fixed.** A leader that had lost a log file ended every subscription that needed it, and the follower waited for the next snapshot. It moves to another voter after 4.8 s
(scenario `follower_catches_up_although_the_leader_has_lost_a_log_file`).

**Tests.** The two tests of outages in `tests/integration/test_slow_links.py`, and the scenarios `follower_with_little_spare_bandwidth_catches_up_under_load`,
`site_catches_up_under_load_although_the_leader_has_a_slow_uplink` and `lagging_followers_leave_sources_that_send_too_slowly`.
