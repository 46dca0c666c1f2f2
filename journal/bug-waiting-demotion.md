# A demotion that had to wait made the followers replace a correct leader

**Found by** an independent tester (a model) who reviewed [the forwarding of proposals](bug-leader-delays-or-omits.md), which had introduced it. The second row was that tester's lead, and the last one came from reading the fix.

| How it showed | Cause | Fix |
|---|---|---|
| With one slow follower of three, the demotion of the leader cost an election | Complaints of all causes count toward one majority. The follower that had caught up complained about the proposal, and the slow one about its own delay | A follower passes on a demotion or removal only while a majority of the remaining voters responds and reports no lag. It complains only after three such copies |
| The leader was replaced seconds after the client had given up | Copies that the leader had rightly postponed counted, and the timer ran once the slow follower had caught up | The same: no copy is sent while the leader may wait |
| With round trips above three heartbeats, no demotion or promotion began under load, and a demotion cost an election | The leader's measure of a lag includes the round trip, so no follower ever counted as caught up | A change of the voters tolerates a lag of one election timeout. That exceeds every usable round trip, and followers report a lag from the same duration on |
| A leader that kept its followers busy could omit its own demotion for good, although that is the remedy for such a leader | The timer of a change of the voters stopped under load | After 128 election timeouts of submissions, a proposal that demotes or removes the leader is passed on and timed under any load |

**Options that were not taken.** A cause in each complaint would change the protocol, and a leader could then vary its omissions so that no cause has a majority.
A leader that trusts the followers' reports alone would begin a change before a replica that has just started reports its lag, and payments would wait for that replica.

**Cost.** Payments can wait for one election timeout at a change of the voters, instead of three heartbeats. A correct leader whose own demotion must wait for over 43 s is replaced by an election instead of a handover.

**Tests.** `tests/integration/test_waiting_demotion.py`, and three scenarios that each failed without the fix: `abandoned_demotion_that_had_to_wait_deposes_no_leader`,
`long_round_trips_postpone_no_change_of_voters` and `leader_that_keeps_followers_busy_cannot_omit_its_demotion`.
