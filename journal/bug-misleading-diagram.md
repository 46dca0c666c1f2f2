# The diagram marked the wrong step, and outlived its violation

Found by an independent tester (a model) of the pages.

**Symptom.** The charged sender's step was drawn as legal, with a red mark at the top. A valid run left an earlier diagram in place.

**Cause.** The mark was added without a search for the cited step, and the file was touched only after a violation.

**Fix.** The diagram includes the cited step, in red, unless the validator has discarded it. A run first removes the file.

**Cost.** None.

**Test.** `test_the_diagram_and_a_bundle_of_running_replicas_show_the_step_of_a_leader_that_forks` and `test_valid_run_leaves_no_earlier_diagram`.
