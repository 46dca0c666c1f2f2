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

## A further reading

Another independent tester (a model) read the changes through b084140, and ran nothing.

| Test | Verdict |
|---|---|
| Scope: c1470e7 to b084140f | An independent reader (a model) who wrote none of these changes read them, and ran nothing. The proposed forms are untested. Files with a verdict up to 3399829 and no later change were not read again |
| `test_an_attack_on_frames_is_attempted_although_blocks_are_shared[deny_certified_branch]` | **Weaker.** After a failure that showed a fork, its workload lost the forced relays, so this attack is no longer checked with them. The relay as the cause is unconfirmed: `send_branches` already clears the relay in heartbeats. Strict form: restore `max_direct_bytes_per_second = 0` for this attack, with `replicas=8` and r7 among the correct replicas, since one key holder cannot fork eight voters |
| `src/execution_model` (8a399f5e; db1ba54c does not change it) | **Weaker.** The audit's model and the simulator's P7 accept AM05 for any reference until the horizon passes the original's ledger time. They no longer find a false AM05 for an unchecked, backdated reference in that interval, also in format versions 1 and 2. They do not require the new retention of a checked reference either. `RetainsACheckedReferenceFromItsLedgerTime` checks both cases for one input. The check against a second execution within the window of `created_at` is unchanged. Strict form: pass `is_checked` from the frame's batch into `ReferenceUse`, and require retention until `max(created_at, ledger_time)` if it is set, and until `created_at` otherwise. A smaller step is to set `ledger_time` only from format version 3 on |
| `test_a_parent_directory_stands_for_every_source_in_it` | **Weaker.** Any message about a replica's signature passes, so the audit need not name the damaged object. Strict form: flip a byte at an offset outside the leader's signature, and restore `path.name in messages`. That a damaged signature is reported without the object's name deserves a fix or an expected failure |
| `lagging_replica_adopts_only_a_certified_catalog` | **Weaker.** The assertions are the same, but the catalog now always arrives first. Its adoption after the snapshot, during a backfill, is no longer exercised here. Strict form: in odd seeds, hold the catalog until `snapshot_installed`, release it, and require `catalog_adopted` and at most 2 more backfilled segments |
| `test_unmounted_archive_is_an_outage_until_it_is_mounted_or_adopted` | Stricter on health, but **weaker** on uploads. A restart now follows the remount, so the process that started with the empty mount point need not resume its uploads. Two other tests check that only for a new replica and for a failing path. Strict form: before `stop_all`, wait until `archives[0]` has a file that it lacked at the remount |
| `test_current_period_becomes_valid_after_the_removal_of_a_dead_voter` | **Weaker** in its limit: 120 s, where its expected failure had 15 s. Strict form: restore 15 s |
| `test_new_holder_of_an_id_is_not_charged_while_the_removed_one_runs` | Stricter in that the successor must be cited, but **weaker** in its observation: one load instead of 60 s, so a later charge passes. Strict form: end with the former `assert not is_true_within(60, ...)` |
| `RejectsEditedArgumentsUnlessTheResultIsAnotherLegalRun` | **Weaker, and justified.** An edited digest of a snapshot with one attestation may pass. No other event can contradict it, so the old form was wrong. With two attestations it must still be rejected. No change is needed |
| `tests/fault/runner.py` | Stricter: a missed request is a violation by default, and every unedited data directory and both archives are audited. The existing faults keep their seeds, rate and members. The load also lasts until each archive has a segment |
| `tests/fault/recording_client.py` | As strict: split into methods, with the same assertion, request and timestamps |
| `tests/fault/checks.py`, `history.py`, `test_faults.py` | Stricter: two more checks. A fixture has moved |
| `support/fake_clock.py` | As strict: the wall clock steps as before. Only the shift of monotonic timers by libfaketime is removed, which a real step does not cause |
| `support/rollback.py` | As strict: it skips only descriptors that were closed during the listing |
| `support/limited_link.py` | As strict: a new delay, 0 by default |
| `support/lost_segment.py`, `support/stopped_ledger.py` | As strict: they wait for a certified catalog, and no assertion changes. The recovery without one remains an expected failure, in `test_lost_uncertified_segment.py` |
| `support/thread_sanitizer_suppressions.txt` | Stricter: four suppressions replace `ignore_interceptors_accesses=1` |
| `test_hung_storage.py` | Stricter: the former case remains, and one with the default timeout is added |
| `test_snapshots.py` | Stricter: the first receipt must be a settlement, and r2 must lead before r0 |
| The other changes of `test_bad_replica.py` | Stricter: four attacks get the leadership back no more after their first refusal. The test of all attacks of a follower excludes only new ones |
| `answer_scenarios.cc` | Stricter: the first read of the signed transfer must succeed |
| `backlog_scenarios.cc` | As strict: the existing scenarios keep their durations, rates and origins. Two are added, one as an expected failure |
| `recovery_scenarios.cc` | Stricter: r1 is confirmed, and must still be `recovering` |
| `test_recovery_without_a_segment.py`, `test_rerun_after_branch_admission.py` | As strict: a split helper, and a wait for the leader during the setup |
| `test_format_fixtures.py`, `test_search_from_index_skips_earlier_originals`, `test_validator_verdicts.py`, `test_reported_margin.py` | Stricter: one more case or assertion each |
| `test_random_resends_from_several_hosts.py` | As strict: its classes moved to `support/resend_scenarios.py`, with the same seeds, draws and checks |
| `test_used_uuids.py` | As strict: the original is an unchecked batch, so that it still leaves the window after 5 s |
| `test_refusal_of_flagged_rerun.py` | Its expected failure required ACSC, and the test requires AM05. The old expectation was wrong, as the same input can be a resend that has paid. It also checks both balances |
| `test_transfer_that_is_seconds_ahead_delays_no_other` | As strict: the transfer is 15 s ahead instead of 10 s, and the assertion is about order, so a transfer that waits behind it still fails |
| The other tests that left `tests/known_issues`: the repeated UUID, the outdated checkpoint, the three resends and the edited index of a retry | As strict, or stricter: each is an ordinary test, with its former assertion or more |
| `read_test.cc` | As strict, apart from the cost of confirmed reads: it has four replicas instead of three, and a new test keeps the case of one usable replica |
| `trace_file_test.cc` | Stricter: a removed trace must refuse the start |
| `model/model_checks.py` | As strict: the new rule must fire in the search `recovery` |
| `test_traces_after_faults.py`, `test_unusable_state_directory.py`, `test_trace_pruning.py`, `test_resends_across_recovery.py`, `test_verdict_per_input.py` | As strict: additions, imports and a moved constant |

Five of the weaker forms were then made strict as proposed, and pass: the attack on frames (eight voters with relays, 24 runs), the parent directory (it flips the first byte), the unmounted archive, and the two tests of the validator's history.
Two remain weaker: the execution model's retention of checked references, and the catalog scenario's order. The audit does not name a damaged object if the damage is in a leader's signature, but it fails.

## The adversary's frames and hooks, since 449eaa9

A developer (a model) who wrote none of these changes read them.

| File | Verdict |
|---|---|
| `bad_replica/frame_attacks.cc` | As strict: one structured binding names a new field |
| `bad_replica/hooks.h` | As strict: five new hooks, and the former three are unchanged |
| `bad_replica/leader_attacks.cc` | **Weaker, and repaired.** An attempt of `flood_uncommitted_frames` was a withheld certificate notice, and had become either that or a padded frame, so no test required either. Only a padded frame counts, and `FloodAttackTest` requires the notice |
| `attack_test.cc` | As strict: the table omits only the new attacks on clients, and one exemption has gone |

## The changes after b084140

A reader (a model) who wrote none of them read the tests that 6f48e4d and bccb04b changed.

| Test | Verdict |
|---|---|
| `test_an_attack_on_frames_is_attempted_although_blocks_are_shared[deny_certified_branch]` | As strict in its workload, since the relays are back, and eight voters are the documented remedy for the fork. But it did not audit the eighth replica. It does since this reading |
| `test_a_parent_directory_stands_for_every_source_in_it` | As strict as at first: the audit must name the object. It flips the first byte, so damage in a leader's signature is outside this test |
| `test_unmounted_archive_is_an_outage_until_it_is_mounted_or_adopted` | Stricter: the process that saw the empty mount point must upload again |
| The two tests of `test_validator_history.py` | As strict as their expected failures: 15 s, and 60 s of observation |
| `StepThatIndexesSegmentsAlsoUploadsTheBacklog` | As strict for the behaviour that remains: it requires a refill, and that one step uploads a backlog of at least two segments. Outside a refill it asserts nothing, which is that commit's intent |

That reader also restored the two forms that had remained weaker.

| Test | Strict form |
|---|---|
| The execution model | `ReferenceModel` is that of 449eaa9 again. The audit and the simulator tell the model which entries were checked, and it requires their retention from the ledger time, and that of others from `created_at` alone. Two execution mutants break one rule each, and both the audit and the simulator find them |
| `lagging_replica_adopts_only_a_certified_catalog` | Four odd seeds deliver the catalog after the snapshot, and four even ones before it, with the same assertions |

## From bccb04b to 33d4c66

An independent tester (a model) of the core read every existing test that changed.

| Test | Verdict |
|---|---|
| `flood_uncommitted_frames`, `test_an_attack_on_frames_is_attempted_although_blocks_are_shared`, the execution model and its mutants, `lagging_replica_adopts_only_a_certified_catalog` | Stricter |
| `test_waiting_demotion.py`, `test_overtaking_resends.py` | Stricter: expected failures became tests, with the same bodies |
| `test_prepare_stops_at_damaged_receipted_entries`, `test_disk_faults.py`, `test_small_member_under_overload.py` | As strict: their setup moved |
| The simulator's model, checker, audit and seeds, and the mocks of the clients' tests | As strict: new modes only |
| `test_followers_replace_a_leader_that_omits_a_reset_of_ledger_time` | **Weaker, and repaired.** It required that the reset executes within 100 s, but no longer a majority's complaint within 10 s. It requires both |

## The changes of 15589e3

A developer (a model) who wrote neither 15589e3 nor 50362f6 read both.

| Test | Verdict |
|---|---|
| `test_unarchived_recovery_gap.py` | The old test was right, and an expected failure. The new one is stricter: each replica must have every segment after the gap, over two recoveries. Its setup now waits for sealed segments. Without any, a separate test requires only that the proposal admits the loss |
| `lemark-sim --disasters`, where every entry is stored | As strict: the same random draws and the same checks |
| The same, where nothing stores a frame before the snapshot | The old test was wrong to require health and every receipt from a recovery that keeps the snapshot. The recovery from genesis gets all of the old checks. The one that keeps the snapshot was **weaker than the loss requires, and is partly repaired**: it resubmitted no batch, and read no receipt after the snapshot. It does both now |

That recovery still omits three checks: the revocation of discarded receipts and cursors, the audit of the disks, and the replay by the model. Only one replica gets the salvaged directory.
It also takes the first provable index from the salvage, so it accepts [a salvage that gives up too much](bug-recovery-ignores-newer-manifests.md). Only the Python test derives that index itself.
None of CI's 150 seeds loses history. Seeds 2336, 8608 and 9096 do, and pass, as do seeds 1 to 1,650. The check of resubmissions fails in seed 2336 if it counts the discarded transfers as kept.

The reader found no regression of an ordinary backfill. Each of these cases ran twice on real processes, from a script that is not kept.

| Case | Result |
|---|---|
| The source of a backfill is paused or killed after a few of about 165 segments | The next peer supplies the rest within 7 s |
| The catalog and the first log files are lost, and the earliest manifest is intact, damaged or of another ledger | The replica becomes healthy, serves the sampled receipts, and passes the audit |
| Two frames of a recovered ledger are damaged, and another source has the discarded branch at those indexes | The salvaged log has exactly the other frames of the recovered ledger |

## The changes of 246d89d3

| Test | Verdict |
|---|---|
| `test_audit_reads_a_subdirectory_that_is_a_symbolic_link` | **Weaker, and restored.** It copies every object type into `history/references` again, which the search for nested sources now skips |
| `test_archive_with_the_segments_of_a_discarded_recovery_serves_audit_and_recovery` | It checked only the resume index, which the discarded branch reaches too. It now checks the term as well |
| The same, for its first recovery | It draws replica keys until the term offset is below 70%, since it [failed at random](bug-audit-of-discarded-recovery.md). The excluded order of terms is now an expected failure. It also waits until each recovery has archived a segment. Nobody else has checked this change |
