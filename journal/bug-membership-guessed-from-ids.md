# The validator guessed from its ID whether a replica was removed

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** The current period was `valid` while a demoted learner withheld its trace, and never became `valid` after the removal of a dead learner with the highest ID.

**Cause.** `is_replaced` compared the ID with those of the voters, since the specification knows no learners.

**Fix.** A replica is removed if an earlier configuration of the history file has it and the latest does not. The live validator follows changes of that file, and awaits the trace of each added replica.

**Cost.** An outdated history file keeps the period `partial`. So does a learner that has been added but not started.

**Test.** `test_current_period_is_not_valid_while_a_configured_learner_is_silent` and `test_current_period_becomes_valid_after_the_removal_of_a_dead_learner`.
