# An abandoned batch executed after its limit, because time in transit did not count

**Found by** an independent tester (a model) of slow links. With 40 kB/s from its origin, a batch of 1.8 MB executed 81 to 89 s after its client had closed the stream. The documented limit is 60 s.
Release 449eaa9 has the same bug.

**Cause.** Only the origin measured a batch's age, and it cannot recall what the transport has queued.

**Fix.** The nonce of each `LinkProbe` contains its sender's monotonic time, so every replica can estimate its peers' clocks, and errs early. A group has a deadline on the leader's clock, 192 election timeouts
after its sending, or less if a batch in it is already abandoned. The leader drops a late group, and the origin repeats the batches whose clients still wait. A copy for another follower has its send time on that
follower's clock, and its transit adds to its age.

**Cost.** Eight bytes per group from format version 3 on; earlier versions keep the bug. A group that needs over 58 s to reach the leader is never ordered. A nonce has 20 random bits instead of 64.
An origin that has had no probe from the leader yet sets no deadline.

**Test.** `abandoned_batch_expires_in_transit` in `tests/scenario/scripts/slow_link_scenarios.cc`.
