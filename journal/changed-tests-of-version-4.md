# Review of the fault tests that changed with format version 4

A model who wrote none of the changes made this review, from reading alone. It built nothing and ran no test, so no verdict says that a test passes.

It covers the changed and deleted files from release 1.2.0 (`15a8c399`) to `b50c1237` in `spec` and in `tests/{fault,scenario,simulation,adversary,upgrade,mutation}`, the random resends, and
`test_recovery_without_a_segment.py`. `tests/fault` and the seed ranges are unchanged. Other integration tests, unit tests, `tests/known_issues` and the spelling tests that moved to `tests/upgrade` were not reviewed.
The reasons are the authors'. "None found" is the result of a text search of the tests.

## Weaker

| Change | Reason | Verdict |
|---|---|---|
| `resend_scenarios.py`: unflagged messages keep their `CreDtTm` while a flagged resend can have overtaken them | [The redated original pays twice](stateless-payment-tools.md#comparison-with-120) | **Weaker.** The workload was changed to avoid a double payment that 1.2.0 prevented. [Held references](held-references.md) have since fixed it, and the workload is restored |
| `test_random_resends.py` accepts AM05, and pays an unpaid payment again under a new UETR and `MsgId`. Of two equal `NONREF` messages in one file, one pays instead of both | Ambiguous resends are now refused | **Weaker.** Each payment had to settle from its own transmissions. The check for double payments remains. Restore that assertion, at least as a strict expected failure, and add the failing seed 106 of the test with several hosts |
| `check_lost_entries` skips the ID of a discarded recovery's resume checkpoint | [Its reuse is a stated limit](recovery-epochs.md) | **Weaker,** as its author says. Skip it only if no source shows that recovery, and keep the other checks of that ID |
| `Load(expects_fork=True)` checks neither `_failure` nor the end of its thread | [No replica answers the last batch](fork-proofs.md) | **Weaker.** Three tests now ignore every client error, including an invalid receipt. Accept only the errors of a fork or a closed client, and assert that the thread ends |
| Recovery without a segment and a catalog: the timeout is 40 s instead of 10 s | None recorded. It joined a test that has 40 s | **Weaker** in its limit, although it is no longer an expected failure. Use 10 s for `keeps_catalog=False` |
| `test_spellings_of_release.py` and `test_state_directory_of_release.py` are deleted | They ran 1.0.0 and 1.1.0 | **Weaker.** They upgraded with all replicas stopped, which is [still supported](one-protocol-version.md). The fixtures of those versions commit again only through a disaster recovery. Upgrade three replicas of each version in place, with an evicted unnormalised reference of 1.0.0 and a receipt journal of 1.1.0 |
| `test_resends_of_earlier_releases.py` and `test_resend_of_unsent_record_of_release.py` are deleted | `test_resends_of_release.py` replaces them | **Weaker.** A plain transfer of 1.2.0 substitutes for the older releases' payments, and 1.1.0's records without an entry have no test. Import and resend payments from fixtures of those releases |
| `test_reference_indexes_of_release.py` is deleted | It ran 1.1.0 | **Weaker.** `table_format_version` must still invalidate 1.1.0's tables, and no fixture has one. A unit test varies only the span size. Add such a fixture |
| `test_recovery_by_first_release.py` became a fixture | No test builds 1.0.0 | **Weaker.** One replica restores its snapshot, but serves no receipt, and one archive replaces two restart counts. Continue that ledger, check its receipts, and store both archives |
| `upgrade/test_time_reset.py` resets under 1.2.0 | [This release refuses that reset](confirmed-time.md) | **Weaker.** The expired transfer is no longer sent before the reset, and Python verifies no receipt after it. Restore both steps |
| The earlier release's audit must print `PROBLEM`, instead of naming the format version | None recorded | **Weaker.** Any audit failure passes. Assert the message |
| `test_guard_of_release.py` replaces the tests of the guard directory | No test builds 1.0.0 | **Weaker,** slightly: it omits `audit --resume`. Add that |
| The full-disk scenario runs at version 3. At version 4, disks grow by 28 bytes per transfer | [Permanent keys outgrow them](permanent-key-store.md) | As strict at version 3. **Weaker** at version 4, where the design cannot meet the old limit. The growth is bounded by the size of the keys, so it needs no action |
| `--conditions`: 30% of the attempts have version 4. `--streams`: half of the streams sign their order | [To cover the new rules](execution-of-version-4.md) | Stricter for version 4. **Weaker** for 1.2.0's clients, which get fewer attempts from the same 300 seeds. Run 430 and 600 seeds |
| `barrier_reply_differs_from_step` has `diverges_earlier`. A scenario's mutant may cause several matching failures | [The survey changes the histories](checkpoint-survey.md) | **Weaker,** slightly: the same rule must still detect each. Isolate the barrier step, and allow several failures only for `log_file_is_not_synced` |

## As strict

| Change | Reason | Verdict |
|---|---|---|
| Fork tests wait for `fork_detected`, and for no election. The recovery test removes the proofs | A fork now stops the replicas | As strict: the checks of audit, diagram and recovery are unchanged |
| `report_false_skips` replaces three attacks on `CheckReferences`. `deny_used_references` no longer falsifies that call | No current library calls it | As strict for this release's clients, and it also checks order |
| Attacks and scenarios forge frames of version 4, and use `AddressedBatch` | The old forms are rejected earlier, or reserved | As strict |
| Mutants name renamed expressions. `status_expires_by_executed_time` also removes the check of the final horizon | The code moved, and has a second guard | As strict. Eleven execution mutants are new |
| `log_file_is_not_synced` uses a power loss of all replicas | One power loss kept the data by chance | As strict: P1 must still fail |
| Two scenarios wait 5 s in their setup. `vote_survives_power_loss` forges empty replies | The survey delays a candidacy, and hid a mutant | As strict: the assertions are unchanged |
| `only_member_resumes_ledger_with_two_slow_voters` converges before its crash | r0 must have the longest log | As strict about clocks, which are its subject |
| The overload scenario checks latency before goodput | Its mutant can break both | As strict: the limits are unchanged |
| Survey packets have their own random source | Existing seeds keep their draws | As strict as before. But with the shared source, seed 4 of the overload scenario failed (674 ms against 640), and that failure was avoided, not fixed. Keep it as an expected failure |
| Time scenarios wait 31 or 61 s for `expired`, backdate a key by 40 s, or expect an error during a jump | `expired` now needs confirmed time | As strict about finality. The design no longer gives an immediate `expired` after a jump |
| Two scenarios expect a reset to execute instead of being refused | A reset revives nothing | As strict: the retry must be a replay after snapshots and a restart |
| `format_version_waits_for_the_last_replica` submits no batch of a later version | It upgrades from version 3 to 4 | As strict about activation. The refusal has the unit test `BatchOfVersion4WaitsForTheLastImport` |
| The scenario on forgotten variants runs at version 3. Two others expect version 4 | Version 4 normalises references | As strict |
| The model checks the final horizon and signed conditions. K5 has no exemption. Seeds 3203 and 3547 must pass | New rules and fixes | Stricter, apart from `check_lost_entries` |
| Any host resends a revoked message under another `MsgId`. A `DUPL` without an original gets AG09 instead of `NOOR` | Hosts have no state. No reason is recorded for the code | As strict |
| `test_new_uuid_settles_before_the_backfill_has_ended` and two disabled scenarios must pass | Fixed | Stricter, with the same limits |
| Rolling upgrades, rollbacks and reverted machines run beside 1.2.0 | Only that release is a peer | As strict. A unit test refuses the hello of an older build |
| Deleted: scenarios and tests of mixtures with versions 1 and 2, of refusals by 1.0.0 and 1.1.0, and of a reset's deadline | Their mechanisms are deleted | As strict for what remains |
| `spec`: a layout digest and two comments. Test programs run in shards | A new state version, and shorter runs | As strict: no guard, invariant or filter changed |
| `TraceMonitor::stop_validation` | The specification excludes some rollbacks | As strict: only the new survey scenarios call it |

## Changed after the review

Nobody but their author has checked these.

| Change | Reason |
|---|---|
| The full-disk scenario of version 3 is an expected failure | A replica stays nearly full, for an unknown cause |
| The random resends are an expected failure if a payment stays unpaid with AM05 after a replayed AM04 | That known issue depends on timing |
| The random clock scenario ends with a reset, and has a snapshot interval of 60 instead of 20 | It could not end healthy, and its snapshots triggered each other. With 20 it found the backfill's bug after a reset, which now has no directed test |
| The C++ fork test uses the gateway as its witness | `watch` exits before it reports the fork, which is a known issue |
| The known issue on one key holder also counts a fork proof | Replicas now stop at the proof |
| The feed of a new member waits for idle archives | Two reads of the first index failed it once. A background job is the assumed cause |
| A recovery without its first segment does not wait for healthy replicas | They are healthy only until they scrub it |

A second model later reviewed those seven changes. It found five weaker: the disabled full-disk scenario, the resends' expected failure, the snapshot interval of 60, the gateway as witness, and the unchecked health.
The first three have been restored. The other two changes are as strict.

## Restored

| Row of "Weaker" | Now |
|---|---|
| Stopped upgrades of 1.0.0 and 1.1.0, their payments, and 1.1.0's reference tables | `test_stopped_clusters.py` upgrades three stored replicas of each in place. It has no record of 1.1.0 without an entry |
| `Load(expects_fork=True)`, the 10 s of a recovery without a catalog, `upgrade/test_time_reset.py`, `audit --resume`, and the seeds of `--conditions` and `--streams` | As the verdicts ask |
| The earlier release's audit | It names no format version: it reports the frames as damage. The test asserts that message, and the changelog has the step |

## The split in half

Three tests need both halves of `split_in_half` to commit. At a load average of 110, one timed out. The adversary had stalled for 0.8 s, so the second half repeated its
co-signatures, got the first half's certificate as the answer, and correctly stopped signing. It then ignored the adversary's certificate, because it had one with that ID.

That was a bug too: a replica saw two conflicting certificates, and kept no proof, since neither was its commit. It now does
(`conflicting_certificates_beyond_the_commit_stop_every_replica`). The tests' heartbeat interval is 700 ms, so that their fork occurs. Their assertions are unchanged.
In the recovery test, snapshots begin after the fork, because a replica takes a snapshot of the other half for corrupt memory, and reloads until it has the proof.
