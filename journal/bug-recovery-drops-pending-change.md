# A recovery kept the governance entry of a freeze, but dropped the freeze

**Found by** an independent tester (a model) of the operator's tools. The last archived segment ended between the governance entry of a confirmed freeze and its configuration entry,
and `--history` lacked the link. The proposal listed no loss, and the frozen key paid after the recovery.

**Cause.** `prepare` built the proposal from completed configurations only, and the recovery's entry discards a pending change. Rotations, suspensions and removals were dropped in the same way.

**Fix.** The replay reports the pending change. `prepare` merges it like a [lost configuration](bug-recovery-revives-revoked-key.md), before those of `--history`, and lists it under `losses`.
A frozen key is replaced by an unusable one. The change is repeated even without a certificate, since it is validly signed and the recovery commits its entry.

**Rejected.** Applying the change when the recovery's entry executes would change the result of existing ledgers.

**Cost.** None for a running ledger. A longer duplicate window and a reset of ledger time must be proposed again, as the proposal states.

**Test.** `test_recovery_repeats_a_change_without_its_configuration_entry`.
