# Two adjacent damaged manifests were never rebuilt from the log

**Suspected by** an independent tester (a model) of the history, and reproduced on one replica without archives. It stayed unhealthy, and served no receipt of either segment, although its log had every frame.

**Cause.** The older segment is verified against the newer, so it waits. The newer needs its start frontier, which the log source read from the older's manifest.

**Fix.** The log source goes back to the last readable segment, and computes the frontier from the log. The successor still verifies the result.

**Cost.** A run of N damaged segments reads the log about N / 2 times.

**Test.** `test_adjacent_damaged_manifests_are_rebuilt_from_the_log`.
