# The scripts of earlier bugs, on release 1.3.0

The reproductions of the bugs of earlier releases ran against two builds with format version 4, on a loaded host. Those on stress and on pages did not run.
Of 133 scripts, 121 passed, and 12 ended in their setup.

One showed its bug at first: a pacs.008 that release 1.0.0 had paid on a new ledger was paid again under another UETR. It passes since plain payment messages are indexed.
The scripts' S3 mocks fail a request for lifecycle rules, so nothing is evicted to them. They ran with a mock that reports no rules.

| Script | Its setup waits for |
|---|---|
| `paused_submit_disables_resend_record` | The record file of `submit`, which no longer exists |
| `retry_pays_twice_after_upgrade`, `rollback_before_activation_charges_replica`, `rollback_to_release_destroys_log` | This release beside 1.0.0 |
| `expired_transfer_executes_after_time_reset`, `expired_becomes_committed_after_time_reset`, `status_query_during_time_reset_halts_replicas` | An `expired` during a jump of ledger time, which is no longer given |
| `recovery_misses_fork_before_snapshot` | Receipts after a fork |
| `history_evicted_to_mistyped_bucket_is_lost` | An eviction to that bucket |
| `unmounted_archive_counts_as_copy` | 420 evictions in 60 s. With 40 s more it passes. Release 1.2.0 evicted at the same rate beside it |
| `new_replica_skips_other_spellings` | A replica that knows a pattern of spellings. The likely cause is that version 4 records none |
| `only_submission_reported_as_replay` | A receipt, as on 1.2.0. The cause was not examined |
