# A recovery preferred an uncommitted key rotation to the committed one

**Found by** an independent tester (a model) of the [fix for pending changes](bug-recovery-drops-pending-change.md), which caused it. A leader appended a rotation to key A and stopped before replicating it.
The other replicas committed a rotation to key B. After a recovery from that leader's disk with the current `--history`, A paid and B was refused.

**Cause.** `prepare` treated every pending change as part of the salvaged branch, which takes precedence.

**Fix.** `prepare` drops the pending change if `--history` continues the salvaged configuration with another ordinary change, since only one of the two can have committed.
A recovery in that position proves nothing, so the change is then still repeated.

**Cost.** None.

**Test.** `test_recovery_drops_a_pending_change_that_a_committed_one_superseded`. A first version restored old copies of all data and signer directories, after which the replicas stayed in the role `recovering`.
