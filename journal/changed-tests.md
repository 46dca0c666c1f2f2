# Checks of changed tests

A test that a fix changes is checked by an independent tester (a model) who did not write the change. These are the verdicts on the fixes to clients, clocks and recovery. The files on resends, links, archives and rollbacks have theirs.

| Test | Verdict | Then |
|---|---|---|
| `test_payments_continue_after_a_confirmed_clock_step_and_a_failure` | Its timeout had grown from 10 s to 30 s, and it gained a payment after the step | The timeout is restored. The payment stays: without it, a slow machine makes the stepped member the only active one, which is a known issue |
| The two tests of `expired` under wrong clocks | They queried a status, where their predecessor had submitted | They submit too |
| `test_retry_of_a_signed_batch_at_a_lagging_origin_is_a_replay` | It could pass on refusals alone | It needs three answers from the lagging replica |
| `test_lagging_minority_does_not_deny_a_resumed_member` | Its new mock could skip the two denials | It counts three attempts |
| `test_lagging_replica_does_not_deny_the_current_key` | It starts the replica once instead of for 30 s | Unchanged. It failed in 3 of 3 runs without the fix |
| `test_freeze_of_a_suspended_member_reports_that_it_has_no_effect` | Deleted, although that refusal remains before format version 3 | It is back, in tests/upgrade |
| `test_ids_of_a_discarded_recovery_are_invalid` | It excludes the highest terms, where the fix can fail | That remainder has an expected failure |
| `test_refill_during_outage.py` | It waits for 120 s instead of 10 s | Unchanged. Without the fix the refill never ends, and 10 s only kept the expected failure short |
| The backlog scenarios, `test_command_contracts.py`, `test_stale_lookups.py`, `test_mistyped_empty_bucket.py` | As strict, or stricter | |
| The scenario `new_leader_does_not_follow_one_member_during_clock_step` | Narrowed to two unstepped voters | The dropped case is an expected failure |

## Archives, the audit and slow links

| Test | Verdict | Then |
|---|---|---|
| `test_damaged_log_tail.py`, `test_disk.py`, `test_refill_during_outage.py`, `test_mixed_versions.py`, `clock_steps.py` | As strict | |
| `test_clone_of_an_archive.py`, `test_backfill.py` | As strict, but Btrfs and the path through an archive were missing | Both are added, and failed without their fixes |
| `test_mistyped_empty_bucket.py` | Stricter, but no test had a remote URL with `allow_local_archives` | `BucketGuardTest` has |
| `test_first_release_audit.py` | It checked only the exit status of a full audit | A second test requires one directory, no warning, and valid partial audits |
| `test_spelling_in_lost_history.py` | A slow cluster could pass it | It requires the refusal's counter, and reads the balance after another payment |
| `test_backup_after_a_restore_over_existing_files_is_valid` | It audits only after a start | A second test audits overlapping files before one |
| `test_slow_links.py` | Weaker: 120 s instead of 12 s for a catch-up, and one large batch instead of several | Both stricter forms were run once on a loaded host. The site's catch-up exceeded 12 s, and three large batches in a row made the followers distrust the leader |
| `test_feed_of_a_new_member_starts_at_its_admission` | No independent check yet | It failed now and then on four reads of the first index, as a certification makes them. It waits for that certification, with the same assertion |

## The validator and the operator's pages

An independent tester (a model) ran the tests of the first two rows four times on the programs before the fixes, and read the others.

| Test | Verdict | Then |
|---|---|---|
| `test_status_is_not_valid_before_the_validator_has_read_the_traces`, `test_current_period_is_not_valid_while_a_configured_learner_is_silent` | As strict with 5 attempts instead of 60 s: each run failed. The first accepts any exit status but 0 | Unchanged |
| The tests of an outdated checkpoint, a restart during the catch-up, a validator reset and a kill after a power loss | As strict: each run failed | |
| The other tests that moved to `test_validator_verdicts.py`, `test_traces_after_faults.py` and `test_reported_margin.py` | Unchanged, or stricter | |
| `KeepsTheLatestAttachments`, `AttachmentScenario`, the ballot test of `guard_test`, and the exemption of `suspect_signer.nonce` in `edit_fuzz_test` | As strict, or stricter | |
| `test_diagram_marks_the_step_that_sent_the_unexplained_message` | Its replacement is weaker: it passes if the cited step is not drawn. The old test passed 12 of 12 runs with the fix | It is back, in `test_diagram_mark.py`, with up to 3 runs, because timing decides whether the validator retains that step |

The tester also read the changes of the specification. `mark_late_candidacy` accepts nothing that was refused before.

## Every changed file of the fault tests, from 449eaa9 to c1470e7

A reader (a model) who wrote none of them read each changed or removed line. Nothing in `tests/fault` had changed.

| Files | Verdict |
|---|---|
| `adversary/attack_support.py`, `test_bad_replica.py` | As strict: a moved helper, and new tests |
| `adversary/attacks.toml`, `bad_replica/liveness_attacks.cc`, `origin_attacks.cc` | As strict: the attacks follow moved code, a new message and the new stream IDs |
| `bad_replica/bad_replica.cc`, `bad_replica.h`, `message_attacks.cc` (8069435) | [As strict](bug-adversary-overloads-itself.md) |
| `adversary/test_disk.py` | As strict. The three excluded attacks are new, and run in `test_backfill.py`. Either of two checks may log the swapped segments |
| `mutation/protocol_mutants.toml` | Stricter: the same bugs in renamed code, and four more |
| `backlog_scenarios.cc` | Stricter: the backlog must reach zero |
| `block_scenarios.cc`, `forwarding_scenarios.cc`, `origin_scenarios.cc` | As strict: a valid stream ID, and the new message is dropped with the old ones |
| `clock_scenarios.cc`, `reference_scenarios.cc`, `time_reset_scenarios.cc`, `upgrade_scenarios.cc`, `script.cc`, `script.h` | Additions only |
| `election_scenarios.cc`, `reconfiguration_scenarios.cc`, `replication_scenarios.cc` | As strict. An operator confirms rebooted replicas, which is the recorded cost of detecting a rollback |
| `recovery_scenarios.cc` | Weaker, and repaired. In `first_start_is_never_inferred`, r1 would have been silent anyway, as unconfirmed. It is confirmed first, and must be `recovering` |
| `snapshot_scenarios.cc` | As strict. A replay that meets a damaged run ends the process once, and must keep the log, where it used to discard it |
| `simulation/cluster.cc`, `cluster.h`, `host.cc`, `host.h`, `fault_injector*`, `trace_monitor.h`, `coverage.cc` | Stricter: a new fault. Only a reverted host is exempt from the check of its co-signatures, and only the simulator records the rollback that the validator accepts. A kill must not leave a replica unconfirmed |
| `simulation/random_simulation.cc`, `cluster_operations.*`, `recovery/random_disasters.cc` | As strict, apart from that cost: a bare majority is confirmed before it must commit. The audit covers late entries too |
| `simulation/promise_checker.*`, `ledger_model.*`, `recovery/disaster.cc` (7dd1ed2) | Stricter: the ID of a resume checkpoint must be `invalid`, and only a missing segment excuses a survivor's entries |
| `simulation/network.*`, `seed_runner.*`, `CMakeLists.txt` | Additions only |
| `support/audit.py` | As strict: it waits for a backfill before it expects whole archives |
| The other files of `support`, `upgrade/test_time_reset.py` | As strict: new options with the old defaults, and moved helpers |
| `upgrade/test_rolling_upgrade.py` | Stricter: it runs from both releases |

| Commit | Verdict on its other tests |
|---|---|
| 3c60af4 | Stricter: restarted replicas are confirmed before negative assertions, apart from the one above. A lone replica must wait for an operator, which is the fix |
| 7bc6bb2 | Stricter: five timeouts are shorter, one observation is longer, and the site's election timeout is that of its expected failure again |
| 1892b6b | Stricter, but for `test_recovery_without_a_segment.py`. That waits for a certified catalog over the lost segment, and for 40 s instead of 10. The case without a catalog is a known issue |
| d9a2b62 | Stricter |

**The catch-ups of `test_slow_links.py` keep 30 s and 60 s.** The 12 s of their expected failures only kept those short. Let L be the load, and the backlog about 3.3 s of it.

| | The link's least time | Measured in four runs, at a host load of 70 to 180 | 449eaa9, in one run |
|---|---|---|---|
| One follower, 1.8 L | 3.5 s, with 0.8 L to spare | 6.1, 6.3, 6.7 and 19.7 s | Fails at 30 s |
| A site, an uplink of 3 L | About 12 s. The lag is announced after 2 s, when three copies of 5 s are queued, and about 1.5 L is spare. A change of source takes 32 s | 16.6, 20.0, 33.7 and 34.2 s | Fails at 60 s |

So 12 s is the least that the site's link allows, and both limits separate the bug from the fix. Two scenarios require the catch-up within 10 simulated seconds, on slower links.

**`lagging_replica_adopts_only_a_certified_catalog`** raced the snapshot against the next announcement of the catalog. It withholds the snapshot until the genuine catalog has arrived, with the same assertions, and passed 60 seeds.

## The same files, from c1470e7 to 3399829

The same reader read the changed and removed lines of others' commits. That reader's own changes, listed above and in [relaxed-tests](relaxed-tests.md), have had no second reader.

| Files | Verdict |
|---|---|
| `adversary/attack_test.cc`, `bad_replica/leader_attacks.cc` | Stricter: `flood_uncommitted_frames` must also be attempted with shared co-signatures. The new attacks on clients are exempt from the simulator's table |
| `adversary/test_bad_replica.py`, `test_disk.py` | As strict: they exclude only new attacks |
| `adversary/test_backfill.py`, `test_member_isolation.py` | Stricter: one more attack, and one more call |
| The other files of `adversary` | Additions, moved helpers and a new field. Five new attacks of a follower change which ones the seed of the fault `bad_replica` draws |
| `mutation/protocol_mutants.toml` | As strict: `barrier_ignores_min_commit_index` follows the moved check |
| `origin_scenarios.cc`, `reference_scenarios.cc`, `slow_link_scenarios.cc`, the files of `upgrade` | Additions, and a new field |
| `simulation/coverage.cc` | As strict: it exempts a new step, which only a recovery takes |
| `support/altered_history.py`, `clock_steps.py`, `lost_segment.py`, `s3_mock.py` | As strict: new options with the old defaults, and split helpers |

## Preconditions that have no second reader yet

| Test | Change |
|---|---|
| `StoppedLedger`, `start_archived_ledger` | They wait for a certified catalog that covers the damaged segment, which their assertions assumed |
| `test_a_parent_directory_stands_for_every_source_in_it` | The flipped byte can be one of a leader's signature. The audit then reports that signature instead of the object's name, and the test accepts either |
| `test_an_attack_on_frames_is_attempted_although_blocks_are_shared[deny_certified_branch]` | It does not force relays. By the logs of its one failure, two majorities had committed different logs, which is the known fork of seven voters; a relay as the cause is inferred |
