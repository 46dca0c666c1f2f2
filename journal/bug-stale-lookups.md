# A backlog of UUID payments never drained

**Found by** an independent tester (a model) under stress.

**How it showed.** 50 s after a disk fault had ended, none of 208 batches had a receipt. Each was refused with `is_lookup_stale` again and again, at 2 MiB/s.

**Cause.** A snapshot makes every earlier `lookup_index` stale. The origin still sent such a batch, and charged the member for the wasted bytes. The debt held the resent batches until the next snapshot had made them stale too.

**Fix.** The origin refuses a batch whose lookup precedes its snapshot when the batch's turn comes, without sending it. A batch that a snapshot overtakes in flight is not charged. Staleness by a use of the reference, which a member can cause at will, is still charged.
No check of a reference is weaker: the same batches are refused, only sooner.

**Cost.** Once per snapshot, up to one origin's window reaches the leader in vain without a charge to a member. The leader's allowance per origin still applies.

**Tests.** The scenario `backlog_from_before_snapshot_delays_no_later_batch`, and tests/integration/test_stale_lookups.py.
