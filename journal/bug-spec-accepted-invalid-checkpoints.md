# The specification accepted `invalid` for checkpoints that stay committed

Found by an independent tester (a model) who read the changes of the specification.

**Symptom.** After a disaster recovery, `answer_status` accepted `INVALID` for any held checkpoint up to the latest resume index, so no check would have caught that wrong answer.

**Cause.** The fix that made resume IDs `invalid` loosened the rule, because the trace named only the latest recovery.

**Fix.** `load_earlier_recovery` records each earlier one, and then that there is no other. All replicas must record the same chain. `INVALID` needs one of those IDs, and the code answers from the same list.
The loose guard also read the table of checkpoints, which the check inside a replica prunes. So the true answer for a resume ID halted a replica that had taken about 33,000 steps since its start, which one status query of any member could cause. The new table is keyed by term, and is not pruned.

**Cost.** One event per recovery at each start, which a validator of an earlier release rejects; the validator is upgraded first. Only agreement checks the chain, since governors vouch for the history before a recovery.

**Tests.** `RecoveredLedgerGuardTest`, and `test_resume_ids_of_two_recoveries_are_invalid_after_the_step_checker_has_pruned_them`. The proof passes with one changed clause of the invariant.
