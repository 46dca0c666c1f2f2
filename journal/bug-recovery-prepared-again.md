# A running gateway kept a recovery that had been prepared again

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** Governors signed a recovery, and replaced it before its start by one from an older source, for the same new replicas. `prepare` refuses those keys only if it is given the first history.
A gateway that had read the first history ignored the second, and so did not report the cursor of a revoked payment as revoked.

**Cause.** The C++ client identified a recovery by its configuration, which was the same in both. Python compares the whole proposal.

**Fix.** It also compares the resume checkpoints.

**Limit.** Cursors and state directories identify a recovery by its configuration too, and their formats are fixed. So replicas that have *run* must never get their keys again, as docs/governance.md requires.

**Test.** `test_gateway_adopts_a_recovery_that_is_prepared_again_for_the_same_replicas` in `tests/integration/test_client_continuity.py`.
