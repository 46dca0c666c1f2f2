# A ledger's only replica confirmed itself

**Found by** an independent tester (a model) of the [rollback fix](bug-signer-rollback.md).

**How it showed.** A ledger grew from one replica to three. The first was reverted to before the growth and rebooted. It answered a stale balance and
issued a receipt at an index that the ledger had used.

**Cause.** A replica skipped the confirmation if its configuration had no other replica. It read that configuration from the reverted disk. The rule also
broke the proof's assumption that nobody confirms a replica that was rolled back.

**Fix.** The exception is gone. The health text, which `lemark cluster up` prints, has the complete command.

**Cost.** A ledger with one replica needs `lemark replica confirm-state` after each reboot, and after its upgrade. Local clusters of three or more, such as
the README's, resume by themselves.

**Tests.** `test_only_replica_resumes_after_a_reboot_once_an_operator_confirms`. The scenario `only_replica_resumes_after_power_loss` asserted the bug.
Its replacement, `only_replica_resumes_after_power_loss_once_confirmed`, requires silence before the confirmation and the same commit after it.
