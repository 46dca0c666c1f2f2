# A restored validator lowered a replica's pruning permit

**Found by** an independent tester (a model) of the permits, as a regression of storing the permit of a violation at once.

**Symptom.** A validator from a backup found any violation, and sent a correct replica a permit for fewer segments than it had pruned. It then charged that replica for them.

**Fix.** A replica keeps a stored permit with a higher segment number.

**Cost.** That replica does not record the violation until the validator has caught up with its permit.

**Test.** `test_restored_validator_with_a_violation_does_not_lower_a_permit`, which fails without the fix.
