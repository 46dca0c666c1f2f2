# Review of the tests that changed with format version 5

A model that wrote none of the changes made this review by reading. It built and ran nothing, so "pass" and "fail" are expectations.
It covers every file in `tests` and `sdk/python/tests` that lost lines from 3e76b12b to ba441cdc, and the unmerged change of `test_lost_ranges.py` (3db7e19f).

8923587b then applied the remedies of the table "Weaker", except that for `test_final_status_of_resends.py`. The [second review](#second-review) covers that commit,
and has the present state of the tests that were loosened before 1.3.0.

## Changes since 1.3.0

### Weaker

| Test | What it no longer checks | Smallest remedy |
|---|---|---|
| `Cluster.tear_down`, and so the tests with real processes | A wrong answer used to halt its replica and fail the teardown. It is now withheld, the client fails over, and the trace is valid. Only the simulator and `test_generated_references.py` fail at that | Assert that no log has `withheld an answer`. Exempt `test_response_mutants.py` with a flag |
| `test_response_mutants.py` | The cause. It required `matches_ledger`, and now accepts any withheld answer | Assert `the encoded response differs from the checked answer` in the log |
| `full_disk_with_archives_down_needs_further_space_only_for_keys` | The current format. Its text is unchanged, but `format_version_4` now holds the cluster at that version | Add a scenario with `max_format_version` and the same 28 bytes |
| `GeneratedHistoryTest`, through `LedgerPair` | Version 4, which must still execute as released. Most cases of `ExecutionRulesTest` also moved to version 5 | Run each seed at both versions, as `GeneratedQueueTest` does |
| `FaultInjector._are_all_recovered` | A fault that begins while a rebooted replica is unconfirmed. The [reason](intermittent-tests.md) is sound, but covers only faults that leave a bare majority | Wait for confirmations only before those faults |
| Two tests of `test_final_status_of_resends.py` | A resend's answer after another transfer has paid under its original's `TxId`. Version 5 refuses that transfer, as the changelog says, but originals of version 4 still allow it | Keep the old bodies as upgrade tests, with an original of 1.3.0 |
| `lemark-sim --queues` | Rules version 2, which upgraded ledgers keep until governors change it | Add a run of the same 40 seeds with `queue_rules_version` |
| `test_nonce_of_restarted_replica.py`, deleted | Seed 15086. `nonce_order_test.cc` covers its cause | Add `lemark-sim --seed 15086 --count 1` to `tests/simulation/CMakeLists.txt` |

### Changed with the product

| Test | Change | In the changelog |
|---|---|---|
| 35 protocol mutants | A withheld answer replaces the halt. The step must be the same. The validator no longer sees it | Yes |
| `test_late_time_reset.py`, `test_status_after_late_activation.py`, `window_scenarios.cc`, `ledger_model.cc`, `ledger_time_test.cc` | `expired` comes later after a step or an outage. One wait is 91 s instead of 61. The [earlier remedies](changed-tests-of-release-130.md) are present | Yes |
| `time_reset_resumes_payments_and_repeats_none` | A refused transfer executes after the reset, once | Yes |
| `test_expiry_of_lost_clock_step.py`, deleted | Its replacement has both steps, and requires that neither transfer expires | Yes |
| `test_queued_files.py`, and the cancelled payment of `test_queued_payments.py` | Payments wait for `payment resume` | Yes |
| `resend_rules_test.cc`, `test_resend_beside_refused_transaction.py`, `test_resends_from_other_hosts.py` | An equal `TxId`, values and date get AM05 | Yes |
| `generated_queue_test.cc` | At version 5, a member with open payments stays suspended. Version 4 keeps its histories | Yes |
| `test_submit.py`, `text_output_test.cc`, `test_verdict_per_input.py` | Receipts move to `previous/`, text after a semicolon is escaped, and the page counts a payment once | Yes |
| `stream_order_test.cc`, `read_scheduler_test.cc`, `disaster.cc` | The client first proves the ledger time. Only polls are paced at 8. A replica may refuse the cursor in the codec's place | Yes |
| Version numbers, fixtures, `alert_cases.yml`, `test_rollback_to_release.py` | Format version 5, rules version 3, and one more alert | Yes |
| `BatchingIntervalTest` | Exactly 4 ms instead of 5, as `batch_rate_per_interval_millisecond` doubled. Two cases are new | Yes |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `client_proxy.py`, and the tests of slow links | Equal: the limits are unchanged, and a link makes up at most 0.25 s. `response_bytes` is now updated without a lock |
| `interrupt_change` | Equal: the longer peer timeout applies only to the setup |
| `s3_mock.py`, `test_s3_service_rules.py` | Stricter: it requires an upload. Another test has the ambiguous write of a marker |
| `list_files` and the fixture generators omit `space-reserve` | Equal: damage still hits stored data |
| `trigger_refusals`, `run_on_terminal`, `rollback.py`, `scripted_run.cc`, `joined_retry_scenarios.cc`, `read_scenarios.cc`, `scenario_test.cc`, `simulated_file_system.cc`, `mock_cluster.cc`, `test_reported_outcomes.py`, `test_site_benchmark.py`, `gateway.py` | Equal |
| `test_payload_check.py`, `test_open_payment_targets.py`, and the other two tests of `test_queued_payments.py` | Stricter: all old payloads remain, and the expected failures must pass |
| `test_shared_balance_reads.py`, `test_bench.py`, `test_page_input_order.py`, `test_lost_ranges.py`, `queue_ledgers.h`, `promise_checker.cc`, `upgrade_simulation_test.cc`, `test_rolling_upgrade.py`, `test_stopped_clusters.py`, `test_time_reset.py` | Stricter: the old cases remain beside new ones |

## Tests that were loosened before 1.3.0

At the time of this review, none of the 13 was fully restored.

| Test | State | Edit that restores it | Expected result |
|---|---|---|---|
| `generated_history_test` | Still flags the resend of an unrecorded resend | In `resend_message`, remove the second operand of `is_flagged` | Fail: without a `TxId`, nothing links the two. Keeping that operand only for messages with such a transaction probably passes at version 5 |
| Three tests of `split_in_half` | Still 3,000 and 700 ms. A new test has snapshots during the fork | Start the recovery test with `"snapshot_interval_entry_count": 500`, and remove that from `start_replica` | **Pass,** since 72c23c9b |
| | | `FORK_SETTINGS = {"election_timeout_ms": 2000}` | Intermittent: a replica that sees both certificates correctly stops signing, so the adversary must win a race |
| Overload scenarios | The survey still has its own random source | Remove `survey_random_` from `tests/simulation/network.cc` and its header | May fail: the wait at a lagging origin is still a known issue |
| Origin's window | Still 50 ms | `20ms + 25ms` in `BacklogUsesCapacityWithBoundedLatency` | Fail, unless `min_queueing_delay` returns to 0.025, which [costs throughput](three-sites.md) |
| `longer_overload_spares_member_at_a_shared_origin` | Still follows redirects. The other client has an expected failure, but only with admission control | Remove `follow_redirects()` | Fail. Add it as a second expected failure |
| `test_repeated_large_batches.py` | Still only simulated | Move the file of 41293d79 to `tests/integration`, without its two marks | Probably pass, in about two minutes. Only the simulator has shown the fix |
| `test_slow_link_carries_no_discarded_pages` | Still 45 s | `(32_000, 30)` | **Pass:** the pages take 23 s, or 26 s at the proxy's 88% under load |
| Former expected failures | Still 120, 120 and 100 s | `timeout=10` for `r0 has erased its key` in `test_removal_of_reused_id.py` | **Pass** |
| | | `timeout=5` for `the verdict is valid` in `test_verdict_is_valid_after_a_replacement_while_the_validator_was_down` | **Pass.** The original 5 s also covered the delivery of the trace, whose duration is unknown |
| | | In `test_followers_replace_a_leader_that_omits_a_promotion`, first submit with `--timeout 10` and assert `leader_ignored_clients`, as the test of a reset does | **Pass,** with a small margin: the scenario allows 8 s |
| `check_lost_entries` | Still skips the ID | Remove the `continue` for `discarded_recoveries` | Fail for any seed that reuses that ID, which is a stated limit |
| `test_random_resends` | Still accepts AM05 | Assert `payment.text in transaction_ids` instead of paying again, and remove `may_be_refused` | Fail: [ambiguous resends are refused](held-references.md) by design |
| Full-disk scenario | Still 28 bytes at version 4. Version 3 has the original limit | Pass 0 instead of 28 | Fail: the permanent keys alone exceed the disk |
| Random clock scenario | Its snapshot interval is 20 again. The reset follows its own assertions | Remove its last paragraph | Fail: the final audit needs healthy replicas. No edit is advised |
| Client, HTTP/2 and transport unit tests | Still above the simulators' priority | Remove `nice -n 19` from `run_ctest` in `scripts/test.sh` | Intermittent under load, since they race real timeouts |

## Second review

Another model, which wrote none of these changes, read every line that ba441cdc..4ff798a8 removes from a test, and the added lines of the existing tests' setups.

| Change | Verdict |
|---|---|
| The remedies of 8923587b | Stricter, as the table "Weaker" asks. `_are_all_recovered` is that of 1.3.0 again. Seeds 3001 to 3039 of `--queues` run rules version 2, and 40 others run version 3 |
| The mutant `committed_reference_is_unknown` has a second edit | Equal: the product has a second search, and the mutant must pass both to give its wrong answer |
| `test_lost_ranges.py` and `reference_list_test.cc` need `--verbatim` for a reference with a delimiter | Changed with the product. The same references must never pay, and more lists are refused |
| `wait_until_logs_lack` before a segment is deleted | Equal: it ensures the loss that the tests assume |
| `test_flagged_payment_gets_a_report`, `test_systemd_unit_does_not_restart_after_a_refused_pin`, `use_volumes` | Equal: only their setups changed |
| `test_member_with_a_token_connects_while_its_clock_is_two_hours_behind` | Equal: the control attributes the timeout to the clock |
| The recovery test of `split_in_half`, `test_lost_keys.py`, `GeneratedHistoryTest` | Stricter |
| `Pkcs11KeyTest` disables the leak check of its thread | **Weaker than a suppression.** SoftHSM leaks an ASN.1 string, and libcrypto has no frame pointers, so no suppression can name that caller. A leak of our own on that thread is hidden too, in these two new tests only |
| `test_prepare_stops_at_a_fork_that_only_archives_show` | It fails without the call of `check_archived_segments`: `prepare` then succeeds |

### The 13 tests that were loosened before 1.3.0

The edits of this table are the reviewer's own, and only add assertions, cases or shorter limits.

| Test | State |
|---|---|
| `test_repeated_large_batches.py` | **Not restored: it shows an open bug.** The file of 41293d79 passed 6 of 7 runs, in 270 to 390 s, although the links carry its 12 batches in 108 s. In the other, at a load average of 200, one batch of the Python client had no answer within 120 s. Its logs were not kept. The client's retries, which share the slow links between the replicas, are an untested guess |
| Former expected failures | **Restored:** 10 s for the key's erasure, 10 s for the omitted promotion, and 5 s each for the trace's delivery and for the verdict, which a restart of the validator now separates |
| `test_slow_link_carries_no_discarded_pages` | **As strict about the link's use:** its responses must fit into the original 30 s of the link, and take 22.3 s. The timeout stays at 45 s, so idle time of the link has more room than before. The read takes 24 s |
| `generated_history_test` | **Restored at version 5 for messages whose transactions all have a `TxId`.** The others keep the flag, since nothing links their unflagged resend to its payment |
| Three tests of `split_in_half` | The snapshots are **restored.** The timeouts only help the adversary to create the fork, and no assertion depends on them: as strict |
| Random clock scenario | As strict: the reset follows all of its assertions |
| Client, HTTP/2 and transport unit tests | Equal assertions, under less contention |
| `check_lost_entries` | Not restored: it skips one ID that had no receipt, for a stated limit |
| `test_random_resends` | Not restored: it is as strict about double payments, and weaker about refusals, which [are the design](held-references.md) |
| Full-disk scenario | Not restored from version 4 on, whose permanent keys need the 28 bytes. Version 3 has the original limit |
| `longer_overload_spares_member_at_a_shared_origin` | Not restored: the client that ignores redirects is a known issue |
| Origin's window | Not restored: the test follows a setting of the product |
| Overload scenarios | Not reviewed here: their seeds belong to the work on flow control |

## The work on backlogs

A tester, a model that wrote none of these changes, read them.

| Change | Verdict |
|---|---|
| The mock cluster's status answers follow the nearest replica's (50acd4c7) | **Slightly weaker.** The assertions are the same, but five fixtures drop surplus polls, which could hide a wrong change of origin. Not remedied |
| The new test of damaged pieces is not among the sanitizers' tests (0b22e910) | **Weaker** than when it was written. It has since passed once under each. Not remedied |
| The fork test accepts a replay that a disk carries past the gap (959a276b) | Looser but sound: that replay must reach the last receipt |
| Replicas with a fake clock are awaited (c20dd1f2); the stream checker has no exemption for candidates (ec593202); Python's queue limit (10f421fc) | Stricter |
| 2c41a06a, 2c5552d7, and the edited tests of 1f15330e, ae9b52b3, 52bc49a3 and 0319b4d7 | Equal |
