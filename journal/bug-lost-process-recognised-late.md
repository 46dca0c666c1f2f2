# A citation of a lost process charged a correct replica

Found by an independent tester (a model) of the validator's verdicts.

**Symptom.** After a destroyed trace disk, or with `--accept-pruned`, a correct replica was charged if its trace had over 250,000 further events, or if it was silent during the validator's catch-up.

**Cause.** A cited process counted as lost only once its replica's trace had been read to the end. Until then, the citing replica seemed to wait for the other's next event, so that it could not explain that event.

**Fix.** A citation of an unknown process, of a replica with a lost tail, orders nothing. If the replay is stalled and that replica is silent, the process is declared lost before any event is judged.

**Cost.** None for traces without a lost tail.

**Test.** `test_destroyed_trace_disk_charges_nobody_in_a_long_run`, and, depending on timing, `test_restart_during_the_catch_up_of_a_new_validator_charges_nobody`.
