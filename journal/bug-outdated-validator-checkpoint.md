# `--accept-pruned` did not cover an outdated checkpoint or an earlier holder of an ID

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** A validator whose checkpoint came from a backup charged every replica that had pruned the segments after it. A reset validator charged a replica for a co-signature of an ID's earlier holder.

**Cause.** The option applied only to the first segment of a trace that the validator had never read.

**Fix.** With the option, a resumed stream may also skip forward, and an ID with several keys starts with a gap. The events up to the next process start are skipped.

**Test.** `test_outdated_validator_checkpoint_charges_nobody` and `test_validator_reset_charges_nobody_for_a_cosignature_of_an_earlier_holder`.

## Without the option

The missing segments were still charged, because a host that removes them left the same files. Accepting every gap would have excused such a host.

**Fix.** With each checkpoint the validator signs a permit per replica, which the replica stores before it prunes and sends at the start of each stream. A gap that a permit covers is `partial`, and any other is charged.
A permit states whether its checkpoint held a violation, so the loss of that checkpoint does not hide one. Offline, a copy without any checkpoint stays `invalid`, but charges nobody.
An independent tester (a model) of this fix found that the new holder of a reused ID was still charged without the option. An earlier holder whose trace the live validator has not read is always a gap.
The same tester found that `incident collect` copied the permit before the segments, so a pruning during the copy was charged. It copies the permit last.

**Cost.** The reuse of the ID of a replica that never started is `partial` live. One signature per replica and checkpoint, and one small synced file per pruning. Segments that an earlier release pruned last still need the option.

**Tests.** `tests/integration/test_trace_pruning.py`.
