# `--accept-pruned` did not cover an outdated checkpoint or an earlier holder of an ID

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** A validator whose checkpoint came from a backup charged every replica that had pruned the segments after it. A reset validator charged a replica for a co-signature of an ID's earlier holder.

**Cause.** The option applied only to the first segment of a trace that the validator had never read.

**Fix.** With the option, a resumed stream may also skip forward, and an ID with several keys starts with a gap. The events up to the next process start are skipped.

**Cost.** Still open: without the option, the missing segments are charged, because a host that removes them leaves the same files. `tests/known_issues/test_outdated_validator_checkpoint.py` shows it.

**Test.** `test_outdated_validator_checkpoint_charges_nobody` and `test_validator_reset_charges_nobody_for_a_cosignature_of_an_earlier_holder`.
