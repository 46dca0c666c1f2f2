# An unmounted or replaced trace volume got its replica charged

Independent testers (models) of the storage and of the verdicts read both cases in the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A start with an unmounted trace volume charged the replica for good | With an anchor, an empty directory counted as removed records | The start is refused, as it was without an anchor | `test_replica_does_not_start_while_its_trace_volume_is_unmounted` |
| After a declared loss, the live validator charged the replica if the clock was behind that of its first start | The new segment numbers were below the validator's position | The replica streams such a trace from its start, and the validator takes it as a lost tail. A replayed trace still fails, since a process starts only once | `test_new_trace_with_lower_segment_numbers_charges_nobody` |

Two tests asserted the start with an empty directory. `DoesNotTakeTheRemovalOfSyncedRecordsForAPowerLoss` expects the refusal. `test_a_trace_that_is_dropped_before_a_restart_is_never_valid` has its assertions, and drops the second of two segments.
`test_a_replica_whose_only_trace_segment_is_dropped_does_not_start` covers its former case.
