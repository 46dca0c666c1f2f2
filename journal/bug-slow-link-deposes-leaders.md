# One large batch on slow links deposed one leader after another

**Found by** an independent tester (a model) of members' links. With uplinks of 20 Mbit/s and one batch of 2 MB, the term rose by 16 to 20, and payments stopped for 20 to 43 s after its client had gone.

**Cause.** Only a whole frame counted as progress. A follower subscribed again after 0.45, 0.9 and 1.8 s, which queued the frame behind its own copy, and then distrusted the leader.
Four more places had the same mistake:

- The leader stepped down after 6 s without a commit, and a follower that had the frame distrusted it after 7.5 s.
- An origin sent its batch again every 0.9 s, to every replica from the first repeat on, and complained after 4.8 s.
- The frames of an earlier subscription counted as progress for only 3 s.
- A requested block queues behind later frames, which a lagging follower took for the sign of a lost frame.

**Fix.** The transport reports how much of the current message has arrived, and `InputMonitor` turns each 4 KiB into progress. Only the receiver sees that, so it tells its peers in a `BacklogNotice`
(format version 3). From these notices, `BacklogMonitor` knows when every majority waits for a slow link. The limits are in [Slow links](../docs/architecture.md#slow-links).

Two designs were dropped. A limit per frame lets a leader commit one frame just inside each limit for ever, so the limit is on the sum of its delays.
Counting all time with slow messages would depose a correct leader whose uplink is saturated, so only time without a commit counts.
A later attempt refunded 8 s of that sum for each committed megabyte. `test_repeated_large_batches.py` then passed, but `leader_that_trickles_one_frame_after_another_is_replaced` exceeded its limit, since a bad leader sends the same bytes. It was removed.

**Cost.** A leader that trickles over 9 KB/s on purpose stops payments for up to about 40 s before it is replaced, instead of 3 s. One that falsely claims a slow link delays the complaint about
an origin's batches of over 32 KiB from 4.8 to 38 s. The timeouts for a dead or mute leader, and for smaller batches, are unchanged. A frame that needs over 38 s to reach a majority still ends its leader's term.
On slow links, an abandoned batch that has reached the leader can execute for 38 s instead of 20.
Before format version 3 is active, only the follower's stall timeout counts bytes. The transport stores one atomic value per read.

**Remains.** The tester's script passed four of four runs, with gaps of up to 8 s after the batch. In one, the batch missed its client's 30 s, and the term rose by 5. In two others, single followers
distrusted the leader during the transfer. Those links drop packets when they are full, so pauses of TCP are the probable cause; that was not confirmed.

**Tests.** `test_large_batch_on_slow_links_does_not_depose_the_leader` in `tests/integration/test_slow_links.py`, and `tests/scenario/scripts/slow_link_scenarios.cc`, which also has the trickling and the lying leader.
The simulator's `Bottleneck` shares a link among connections and delivers messages in parts.
