# The live verdict was `valid` before the validator had read the traces

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** After an outage of the validator, `lemark validator status` timed out on the backlog, printed `valid` and exited with 0. The backlog held a violation.

**Cause.** `get_status` ignored the result of its wait, and a new process took the age of unread events for 0.

**Fix.** The verdict is `incomplete` unless every replica that is not silent has completed a poll and the events before the call are checked. Callers that do not wait get the same rule for events that are over 5 s old.

**Cost.** `lemark_validator_valid` is 0 while the lag exceeds 5 s, and for a moment after a start.

**Test.** `test_status_is_not_valid_before_the_validator_has_read_the_traces`.
