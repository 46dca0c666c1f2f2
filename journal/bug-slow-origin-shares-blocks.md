# An origin with a slow uplink sent every block to all peers

**Found by** an independent tester (a model) of the core. One follower of seven had an uplink of 4 Mbit/s and got 250 batches of 30 KB. About 140 settled in 160 s, and correct leaders were deposed.

**Cause.** An origin shares its blocks above a rate, which it measures as it queues them. A burst therefore put six copies on a link that carried one in 15 s, and the groups outlasted their deadlines.

**Fix.** An origin shares nothing for 32 election timeouts after the leader has reported it as a slow sender. The tester's script then settles all 250 in 32 s, without an election. Its first window, of 1 to 2 MiB, is still shared.

**Cost.** The leader's uplink carries that origin's batches meanwhile.

**Test.** The scenario `origin_with_a_slow_uplink_stops_sharing_blocks`, which fails without the fix.
