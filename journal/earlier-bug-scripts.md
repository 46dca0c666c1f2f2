# The scripts of earlier bugs, on release 1.3.0

The reproductions of the bugs of earlier releases ran against commit 5c50b774, on a loaded host. Those on stress need idle cores and did not run, nor did those on pages.

| Scripts | Passed | Ended in their setup | Showed their bug |
|---|---|---|---|
| 133 of bugs fixed before 1.3.0 | 120 | 12 | 1 |
| 16 of bugs that were open in 1.2.0 | 15 | 0 | 1 |

- `one_batch_stops_ledger_on_slow_peer_links` failed in 3 of 7 runs, with gaps of 24 to 40 s. It looked like a regression, but release 1.2.0 failed its one run too.
  The script selects cubic after the replicas have connected, so they used the host's BBR, and some followers stayed behind for over 40 s.
  With cubic from the start, 3 of 3 runs passed, with gaps of 4 to 6 s. The term still rose by 2 to 4.
- `grpc_java_cannot_load_exported_key` loads the PEM key, which grpc-java still cannot read. With `identity.p12` the credentials load. No call was made, since Debian's Netty lacks the JDK's ALPN.

An earlier run with format version 4 found one bug: a pacs.008 that release 1.0.0 had paid on a new ledger was paid again under another UETR. It passes since plain payment messages are indexed.
The scripts' S3 mocks fail a request for lifecycle rules, so nothing is evicted to them. They ran with a mock that reports no rules.

| Script | Its setup waits for |
|---|---|
| `paused_submit_disables_resend_record` | The record file of `submit`, which no longer exists |
| `retry_pays_twice_after_upgrade`, `rollback_before_activation_charges_replica`, `rollback_to_release_destroys_log` | This release beside 1.0.0 |
| `expired_transfer_executes_after_time_reset`, `expired_becomes_committed_after_time_reset`, `status_query_during_time_reset_halts_replicas` | An `expired` during a jump of ledger time, which is no longer given |
| `recovery_misses_fork_before_snapshot` | Receipts after a fork |
| `history_evicted_to_mistyped_bucket_is_lost` | An eviction to that bucket |
| `unmounted_archive_counts_as_copy` | 420 evictions in 60 s. On this host, both this release and 1.2.0 evicted about one segment a second. In the earlier run it passed with 40 s more |
| `new_replica_skips_other_spellings` | A replica that knows a pattern of spellings. The likely cause is that version 4 records none |
| `only_submission_reported_as_replay` | A receipt, as on 1.2.0. The origin answers that it is not the leader |

## Examples and packages

The README, the three guides, the demo and the Python example of 1.2.0 ran unchanged against the same programs, with the Python package installed from a git URL.
A simulated installation of the package lists on an empty Debian 12 has every library of the unpacked servers. It lacked `nodejs`, which a conformance test runs and the list now has.
