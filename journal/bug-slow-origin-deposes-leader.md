# A follower that sent slowly to all peers deposed correct leaders

**Found by** an independent tester (a model) of the core, with a backlog at one origin whose uplink had 4 Mbit/s.

**Symptom.** A majority complained about a correct leader every 38 s, although no entry was uncommitted. A bad follower could have done the same on purpose, by trickling bytes to every peer of an idle ledger.

**Cause.** `BacklogMonitor` charged the leader's allowance for slow links whenever no certificate had arrived and a majority reported any slow sender. It did not ask whether anything was waiting for a commit.

**Fix.** The allowance is charged only while the replica has uncommitted entries, the leader has announced some, or the leader itself is a slow sender. The last case keeps a leader from suspending timeouts for good with bytes that are no frame.

**Cost.** None.

**Test.** The scenario `follower_that_trickles_to_all_peers_deposes_no_leader`.
