# After a pause, an isolated replica confirmed a UUID that had been paid

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two replicas answered a `CheckReferences`, and were then paused and cut off. A UUID settled. They resumed 10 s later, and both answered that it was unused.

**Cause.** A [check](bug-lagging-reference-check.md) needs a barrier that is at most 1 s old. That age was measured on the replica's running clock, which omits pauses so that they do not count against peers.

**Fix.** The age is measured on the monotonic clock. The other reads start a barrier of their own, and use the running clock only for timeouts.

**Cost.** The first check after a pause of a second waits for a barrier.

**Test.** The scenario `paused_replica_does_not_confirm_used_reference`.
