# Bundles of running replicas charged all but the last one

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The runbook's `incident collect` on each host, under load, gave `invalid`.

**Cause.** The end of a copy counted as the end of the trace, so later events that others cite seemed never to have happened.

**Fix.** If a trace is open and its anchor is a copy, its end becomes a lost tail once the replay stalls. That tail explains no message which cites an event within the copy, so a bad sender is still charged. The command copies segments in descending order, and ends a growing one at a whole record.

**Cost.** In a copy of a running or killed replica's files, a false citation beyond the end gives `partial`. Each segment is read twice.

**Test.** `test_incident_bundles_of_running_replicas_charge_nobody`.

## An early copy hid a violation

An independent tester (a model) of this fix found that a bad leader's host turned `invalid` into `partial` with a copy from before its illegal steps, because the checkpoint was read only for pruned traces. If copied traces give `partial`, the report takes the violations of the signed checkpoint. A damaged checkpoint is then an error. A bundle without the checkpoint stays `partial`. Test: `test_bundle_with_a_violation_in_its_checkpoint_is_invalid`.

## The copy of a stopped replica was charged

The same tester restarted each replica after its copy, and the later copies cited a process that the earlier ones lack. A stopped copy gets a lost tail too, if another copy is open or a waiting event cites an unknown process of a stopped copy. The first attempt looked only at each replica's next event, and charged a leader in 1 of 13 runs, because a commit can use a co-signature without citing it. A citation beyond a closing seal stays false. The cost is that an invented process of a copied replica gives `partial`, unless the checkpoint has the violation. Test: `test_incident_bundles_of_replicas_that_restart_after_the_copy_charge_nobody`.
