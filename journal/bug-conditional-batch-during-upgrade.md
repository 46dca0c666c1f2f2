# An upgraded follower sent release 1.0.0 a message that it cannot read

**Found by** an independent tester (a model) of the core. During a rolling upgrade, a member that could not reach the leader paid through an upgraded follower. The old leader rejected the
message, and the validator charged the sender for good.

**Cause.** A batch with a `lookup_index` always travelled as `ConditionalBatch`, which format version 1 lacks.

**Fix.** A leader that announces version 1 gets `ForwardedBatch`; it ignores the `lookup_index` of its own clients too. Such a follower gets nothing, because it would pass the batch to an
upgraded leader without its condition.

**Cost.** During that upgrade, followers of 1.0.0 do not help to replace a leader that ignores such a batch.

**Test.** `replica_of_initial_version_gets_no_conditional_batch` in tests/scenario/scripts/upgrade_scenarios.cc.
