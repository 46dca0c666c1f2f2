# A Python client hung after `fork()`

**Found by** an independent tester (a model) of deployments.

**How it showed.** `submit_transfer` in a child process neither returned nor raised.

**Cause.** Only the threads of the parent send batches and enforce deadlines.

**Fix.** A submission in another process raises `InvalidArgumentError`, which says to create a client there.

**Cost.** One `getpid` per call.

**Test.** `test_submission_after_fork_raises` in `tests/integration/test_python_client_progress.py`.
