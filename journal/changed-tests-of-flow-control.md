# Review of changed tests and removed known issues

A model made this review of 41293d79..32137919, from reading alone. It wrote none of the changes and ran nothing, so "fixed" means that a test asserts the fix.
The reasons are the authors'. "None found" means that the range's journal changes, and the commit messages that were read, give none. `tests/fault` is unchanged, and no seed count fell.

## Changed tests

### Weaker

| Change | Author's reason | Verdict and remedy |
|---|---|---|
| `test_uuid_in_lost_history_never_pays_again` is `test_uuid_in_lost_frames_never_pays_again`, and first waits for a certified catalog | It passed only because the ledger stayed at version 3. If the index is lost too, the UUID can now pay again | **Weaker.** A safe stall became a possible double payment, and the test now ensures that the reference survives. Restore the setup without the wait. Add a strict expected failure for a lost index. Import the keys of salvaged frames and of the duplicate window |
| `suddenly_full_majority_stops_no_read`, disabled before, has log segments of 2 MiB instead of 64 KiB, for both seeds | None found, except the comment on seed 2 | **Weaker setup,** with stricter assertions. The fix uses the rest of the preallocated segment, which is now 32 times as large. Keep 64 KiB for seed 1, and add a frame that needs a new segment |
| `longer_overload_spares_member_at_a_shared_origin`, disabled before: the small member follows `NOT_LEADER` | The API asks for that | **Weaker workload.** The reason is sound, but the original client still waits 1,432 ms, against 1,200 to 1,667 before. Keep that case as an expected failure, or document the limit |
| `leader_that_alternates_trickling_and_commits_is_replaced`: frames of 4 s instead of 16, and prompt commits for 4 s instead of 10 | The first old frame now ends the term | **Weaker.** That explains the smaller frames, but not the shorter pauses, which restore the leader's allowance. Restore the 10 s |
| `test_failing_local_disk_does_not_end_the_backfill` ends its fault at the first failure, instead of after 35 s. `test_outage_of_the_only_archive_does_not_end_the_backfill` ends it after 8 failed rounds, instead of 16 or an adoption | An adoption is no longer forbidden. None found for the durations | **Weaker timing.** An unreadable object still counts as absent after 30 s. Keep both faults for 35 s |
| `test_repeated_large_batches.py` (12 batches, real processes) became a simulator scenario (3 frames) | It takes minutes | **Weaker.** [slow-is-not-dead](slow-is-not-dead.md#slow-links) reports that the simulator passed a design that failed over real TCP. Restore it as a long test |
| `test_feed_on_slow_link.py` became `test_slow_link_carries_no_discarded_pages`: 1 Mbit/s instead of 256 kbit/s | The original passed once, but takes 36 s | **Weaker workload,** with a stricter count of pages. Restore the 256 kbit/s as a second case |
| `test_lookups_leave_two_slow_sites` compares bytes, and has lost its limit of 15 s | Stated, without a reason | **Weaker.** Assert both, as its neighbor for one slow site asserts the 15 s |
| `test_resend_in_flight_across_a_recovery_does_not_pay` lost its control case, and the check `not request.done()` | Only the control case is mentioned | **Weaker.** It also passes if the request ends before the kill. Restore both |
| `resend_scenarios.py`: `counts[number] == 1` became `<= 1`, and an unpaid payment is then confirmed. `test_random_resends` ignores refusals of regrouped payments without a `TxId`, and permits more others | Refusals can now be confirmed | **Weaker for liveness,** and stricter in the restored `CreDtTm`. `confirm_payment` names every reference in the creditor's feed, so it cannot test the guard against a later payment. Confirm only the references that the report names, bound the number of confirmations, and count the entries again afterwards |
| Three tests of `split_in_half`: election timeout 3,000 ms instead of 2,000, and heartbeats of 700 ms. The recovery test has no snapshots until after the fork | One timed out under load. A replica takes the other half's snapshot for corrupt memory | **Weaker timing and workload,** changed after a failure. The bug of the two certificates has a new scenario, but the snapshot case is avoided. Add a scenario with snapshots during the fork |
| `test_a_trace_that_is_dropped_before_a_restart_is_never_valid`, `test_host_that_removes_synced_steps_in_a_feigned_power_loss_*`, and the unit test of removed synced records: `partial` instead of a charge | The files equal those of a restored trace volume | **Weaker by design,** and disclosed. The argument holds, and the verdict is still not `valid`. Add the case to the trust model's limits |
| Two expected failures of `test_confirmed_clock_steps.py` (one stepped member; a corrected step) became simulator scenarios | None found | **Weaker.** No real process shows these fixes, and the second no longer has a single replica. Move the originals to `tests/integration` |
| `test_resends_of_unrecorded_attempts.py` became cases of `test_held_references.py` | Fixed by holds | **Slightly weaker.** The two resends in one message no longer follow an expired original, and the expired resend has lost its `TxId`. Add both as parameters |
| Former expected failures wait longer: key erasure 120 s instead of 10, a command without a history file 30 s instead of 5, the verdict after a replacement 120 s instead of 5, a receipt before a lost frame 30 s instead of 15, an omitted promotion 100 s instead of 10 | None found | **Weaker timing.** The old limits probably only bounded the expected failure, and the promotion has a scenario with 8 s. Restore them, or record that reason |
| `NameResolutionTest`: timeout 2 s instead of 1 (acbfb447) | "More slack", for another test | **Weaker timing,** probably by accident. Restore 1 s |
| The mutant `records_committed_balance` became `misstates_closing_balance` and `reads_committed_balance` | None found; the code moved | **Slightly weaker.** One is always wrong, and the other affects every operation. Add a stale read that affects only `close_statement` |
| Unit tests of the client, HTTP/2 and the transport run above the other tests' priority | They race the product's timeouts | **Less contention,** with equal assertions. Acceptable, but keep one run under load |

### Changed requirements

| Change | Author's reason | Verdict |
|---|---|---|
| Three slow-link scenarios slow all uplinks, and one allows 128 KiB for probes | A leader that is slower than its followers must now be replaced | Justified. The old setup has a test with the opposite result |
| `leader_that_waits_for_a_learner_stays` also drops the learner's frames | The learner had caught up | Justified. The old case costs one election, which is tested and documented |
| `only_member_resumes_ledger_after_most_clocks_are_corrected` now asserts the refusal, and both ways out | It contradicted another scenario | Justified. The README keeps the outage |
| The expected failures of the flagged reruns assert a refusal and a confirmation. About ten resend tests expect AM05 instead of a replay, or `unknown`. A recurring payment is refused once | [Held references](held-references.md) | As strict about double payments. More correct payments need a manual step, which the README's limits say |
| The expected failure for refused forgeries became `test_report_names_the_sender_of_refused_forgeries` | A refusal is a legal step | Justified |
| `PromiseChecker` and `GeneratedHistoryTest` let a replay advance its stream. Salaries have distinct `InstrId`s | The rules changed | Justified. The checker assumes an advance only if every transfer already has an entry |
| `BacklogLimitTest` is deleted. `SendWindowTest`, `ReplicaTrackerTest` and `CongestionWindowTest` are rewritten | New flow control | Comparable. `AdmissionControllerTest` has the old properties. All clients now leave a slow origin within 1 s, instead of about 0.3 |

### As strict, or stricter

| Change | Author's reason | Verdict |
|---|---|---|
| `forward_nonce` in the specification | It orders the replay | Equal: it changes no state |
| `extend_relayed_tail` pads with nonces, and the adversary signs its skips | Only the leader can sign a skip | Equal. The old input remains as `forge_skip_attestation`, which has no mutant |
| Other expressions of mutants, attacks and hooks | The code moved | Equal |
| `backfill_asks_a_slow_peer_last_for_confirmations` runs at version 3 | Version 4 needs no confirmation | Equal |
| A second member in `test_clock_steps.py`, a paused witness in `test_forks.py`, another UETR in `test_overtaking_resends.py`, and no saved links in `start_without_history` | The old setups no longer reach the tested state | Equal |
| `test_reused_id_with_removed_peer.py` waits for the checked trace, instead of 120 s | It needs no timeouts | Equal |
| `leader_that_trickles_one_frame_after_another_is_replaced` has smaller frames, and 8 s instead of 45 | The old frames no longer tested the sum | Stricter |
| Limits of 15 s instead of 90 and 8 s instead of 42; refused postdated transfers; a snapshot interval of 20; 600 and 430 seeds instead of 300; `Load(expects_fork=True)`; `check_partial_history`; the upgrade tests of the audit, rollback, resends and time reset; slower archive reads; the enabled tests of small disks, replays and altered results | Fixes, and the previous review | Stricter or equal |

## Removed known issues

Numbers are positions in the table at 41293d79, which had 40 rows. Rows that are fixed with a test, or still listed, are omitted. No row was dropped whole without a test or an argument, but parts of rows 23, 26, 29, 31 and 32 were.

| Row | State | Judgement |
|---|---|---|
| 1. Reverted replicas lose a receipt | Long replays are fixed (`reverted_replicas_wait_for_a_long_replay`). The rest is in `trust-model.md` | Holds. A client sends its certificate to only one replica per second, so it can miss the 4.8 s |
| 3. Entries before a lost frame | Fixed in part (`test_entries_around_a_lost_frame_keep_their_receipts`). The rest is in `trust-model.md` | Holds for destroyed entries. It does not hold for the intact frames in the widened range, which can reach the snapshot |
| 4. A redated original pays twice | Fixed with a hold, or for the first match (`test_redated_original_does_not_pay_after_its_flagged_resend`). The rest is in `payment-files.md` | Holds in part. Row 5 of the table in [held-references](held-references.md#what-no-design-can-tell-apart) fails once the sender has confirmed the first match as a separate payment: the two histories then differ. An independent tester (a model) recorded `ACSC` for the identical original after that |
| 6. One message has a payment twice | Fixed with a shared `TxId` or `InstrId`. The rest is in `payment-files.md` | Holds: equal salaries must pay |
| 7. AM05 without the paid sibling | Can be confirmed. Row 1 of that table | **Does not hold.** A's entry signs a digest of all references of its message, so it shows whether B was in `M`. The bytes differ. The test confirms even the whole original message |
| 8, 9, 34. AM05 for flagged reruns and reissues | Can be confirmed. Rows 2, 3 and 6 of that table | Holds |
| 12. A bad leader stays | Promotions, nonces and trickling are fixed. Useless bytes are in `trust-model.md` | Holds, but the bound is now 20 MiB per commit instead of 38 s. At a quarter of 5 Mbit/s, that is over two minutes |
| 13. An altered skipped result | Fixed from version 4 on. Older frames are in `trust-model.md` | Holds |
| 14. `valid` despite forgeries | Reported. `traces.md` | Holds |
| 18, 19. Lost history stops the import and `FindPayments` | Fixed only for a range that a disaster recovery signs. `history.md` and `snapshots.md` state the rest | **No argument of impossibility.** Both outages remain after any other loss, and a search also fails for a surviving key in the range. Within a range, the outage became a double payment |
| 23. A postdated transfer moves ledger time | The corrected step is fixed. After `--ledger-time`, `test_future_transfer_is_refused_after_a_recovery_with_a_future_ledger_time` is still an expected failure | The README's merged row lacks that trigger. The argument in [ledger-time-by-vote](ledger-time-by-vote.md#what-remains) is doubtful here, since the recovery signs the time of `prepare` |
| 24. Large frames replace the leader | Fixed in the simulator. Links that drop packets are listed again | The test with real processes is gone |
| 25. Full disks stop reads | Fixed while the reserve or the log segment has space. The rest is in `trust-model.md` | A trade-off: reserving the space was rejected because of its cost for test replicas |
| 26. Small members are delayed | Fixed for clients that follow redirects | The other case is only in the journal |
| 29. A command times out without a history file | Fixed if an earlier command has saved the links | A new or long idle host still times out. [limits-second-review](limits-second-review.md) calls the argument refuted where a stable address exists |
| 31. Payments behind a replay | Fixed for the usual case (`BatchesAfterAReplayTakeOneAttempt`) | A second attempt remains after 2 MiB of replays or a change of origin. No new test has the unreachable archive |
| 32, 33. Pages on slow links | Fixed for Python's lookups, and for C++ at 1 Mbit/s | No new test reads a page with two slow sites. Python still cancels pages |
| 36. `expired` becomes `committed` | Fixed if the attempt has a hold | The argument for an unseen message holds. It is an exception to "a final status never changes" that the README lacks |
| 40. `partial` after a replacement | Fixed after a clean stop | A killed replica's verdict stays `partial`, which is true of its trace |

## Rows that the README lacks

The README's limits say that a UUID "pays once for good", which the first row contradicts. Its heading "Wrong answers" has no rows.

| What happens | When | What to do |
|---|---|---|
| **Lost data and wrong payments** | | |
| A payment is paid twice, even under its own UUID | Its entry is in a [lost range](../docs/history.md#lost-ranges). Under its own UUID, that takes a ledger that had not imported its keys, and no surviving index | Look for another copy before governors sign the range. Check retries of that period against your own records |
| Intact entries have no receipts, and leave the log | A recovery with `--allow-damage` widens the range to the next manifest, or to the snapshot. A hole also hides the range's earlier entries | Keep the source disks, and add sources with manifests or a certified catalog |
| An ISO 20022 payment is paid twice | Its flagged resend settles, another payment with its identifiers is refused and confirmed, and the unseen original then arrives unflagged | Keep the UETR, and flag every rerun |
| The resend of a payment from a member's own program is paid again | The original has UTF-16 or an entity in its `MsgId`, or the flagged resend has another creditor and `MsgId`. An import detects these, so the claim that nothing can is wrong | Run `import-payments` before you resend |
| **Outages** | | |
| An unpaid transaction of an interrupted message gets AM05 | It has the amount and identifiers of a paid one of that message, and is sent without it. The whole message then needs a confirmation too | Rerun the whole message first. After an AM05, use `--confirm-new` |
| Flagged payments and those that reuse a `MsgId` wait for good, and an upgraded ledger never reaches format version 4 | History is lost without a disaster recovery that signs it. A search also fails if a surviving index has its key in a lost range | Restore a copy to an archive. Otherwise confirm that the payment is unpaid, and send it with a new `MsgId` and no flag |
| A transfer that is dated ahead moves ledger time, so others wait or expire | A recovery has resumed at a future `--ledger-time` | Do not resume at a future time. Otherwise restart the replicas once the clocks have reached it |
| New transfers get `UNAVAILABLE`, and no reset helps | The clock of `recovery prepare` was ahead by over the duplicate window | Check that clock first. Otherwise recover again |
| Instant payments expire, or a member waits for 10 s | The clocks of a majority step forward by over 5 s | Slew clocks, and send expired payments as new ones |
| A command times out although a majority runs | Neither its history file nor its state directory names a running replica | Export the history after each change of replicas |
| A member below its share waits for over a second, in the simulator | Others overload its origin, and its client ignores `NOT_LEADER` | Use the libraries, or follow the redirect |
| A replica reloads its state repeatedly | After a fork, it takes the other side's snapshot for corrupt memory until it has the proof | Audit the replicas |
| **Wrong answers** | | |
| The status `expired` becomes that of a settled payment | It was queried before the ledger saw the message, which then arrives as a resend | Reconcile by transaction ID |
| A correct payment is reported as a mismatch | Its BIC has passed to another member, and the evidence file is from 1.2.0 or omits the entry's configuration | Export the evidence again |
