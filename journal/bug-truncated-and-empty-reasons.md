# Two commands printed a truncated or an empty reason

Independent testers (models) of the operator's tools noted both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `validator status` ended a replica's reason for an unusable trace in the middle of a word | It was quoted like an input value, with at most 80 bytes | The limit for that text is 1,024 bytes. It is still escaped | `test_validator_status_prints_the_whole_reason_of_a_replica` |
| `confirm-state` printed `r0 is not confirmed: r0: ` for a replica of 1.0.0 | That release refuses an unknown method with a gRPC status that has no message | `http2::to_error` describes a status without a message, for every command | `test_confirm_state_names_the_reason_for_a_replica_of_the_first_release` |

Both tests fail without their fix. Neither fix has a cost.
