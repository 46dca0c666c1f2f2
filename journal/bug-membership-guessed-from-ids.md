# The validator guessed from its ID whether a replica was removed

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** The current period was `valid` while a demoted learner withheld its trace, and never became `valid` after the removal of a dead learner with the highest ID.

**Cause.** `is_replaced` compared the ID with those of the voters, since the specification knows no learners.

**Fix.** A replica is removed if an earlier configuration of the history file has it and the latest does not. The live validator follows changes of that file, and awaits the trace of each added replica.

**Cost.** A learner that has been added but not started keeps the period `partial`. So did an outdated history file: see [validator-history-outdated](bug-validator-history-outdated.md).

**Test.** `test_current_period_is_not_valid_while_a_configured_learner_is_silent` and `test_current_period_becomes_valid_after_the_removal_of_a_dead_learner`.

## A learner that never started

An independent tester (a model) of this fix added a learner and removed it before its first start. The checkpoint kept its empty trace, for which offline validation of pruned traces found no anchor, so the verdict was `partial`. Both validators omit a removed replica that has no event, is not cited and is no voter of genesis; the offline one only if it has no trace directory either. Test: `test_learner_that_never_started_keeps_the_offline_verdict_after_pruning`.

The empty trace stays in the live validator's state and counts as silent: see [stopped-replica-explains-messages](bug-stopped-replica-explains-messages.md).
