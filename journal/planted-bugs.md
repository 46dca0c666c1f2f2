# Planted bugs

## Problem

The author of a check tends to test it with bugs that it catches. So a model that wrote none of the checks chose 30 bugs from the
promises and the replica's code, and committed the list before it read the specification, the answer gate or the validator.
The first 15 are in answers, receipts and what is signed. The promises are model-labelled, and the mutant tables describe each bug.

## Results

| | Trace checks | Stopped otherwise | Escaped the trace checks |
|---|---|---|---|
| The 30, first round | 20 | 3 | 7 |
| The 30, after the fixes | 26 | 3 | 1 |
| 7 more of the escaped kinds, chosen with knowledge of the fixes | 6 | 0 | 1 |

*Stopped* means that the replica exited or the cluster made no progress, with legal steps and no wrong answer. CI now detects all 37.
Thirteen scenarios were added to trigger the bugs. A rule's name below means that the trace checks reject that step.

| Mutant | Promise | First round | Final |
|---|---|---|---|
| `balance_has_uncommitted_sequence` | P3 | `answer_query` | `answer_query` |
| `newest_account_is_not_found` | P3 | `answer_query` | `answer_query` |
| `pending_id_is_invalid` | P4 | `answer_status` | `answer_status` |
| `retry_is_answered_before_commit` | P1 | Stopped by an assertion | Stopped by an assertion |
| `expiry_uses_uncommitted_time` | P4 | **Escaped**; simulator | `confirm_absence` |
| `failed_search_counts_as_absence` | P4 | **Escaped**; scenario | `answer_expired` |
| `feed_omits_incoming_payments` | P3 | `answer_query` | `answer_query` |
| `evidence_has_first_payload` | P2 | `send_receipts` | `send_receipts` |
| `missing_transfer_needs_no_barrier` | P3 | `answer_query` | `answer_query` |
| `certificate_mislabels_signers` | P2 | `send_receipts` | `send_receipts` |
| `response_has_cached_certificate` | P2 | **Escaped** | `answer_query` |
| `encoded_balance_loses_sign` | P3 | **Escaped** | `answer_query` |
| `cosignature_omits_configuration` | P2 | Stopped: peers refuse it | Stopped: peers refuse it |
| `retry_is_pending_in_current_term` | P4 | `answer_pending` | `answer_pending` |
| `vote_signs_own_checkpoint` | none | `send_vote` | `send_vote` |
| `restored_signer_may_vote` | P8 | `restore_signer` | `restore_signer` |
| `candidate_keeps_earlier_voters` | P2 | `become_leader` | `become_leader` |
| `save_covers_later_changes` | P1 | `restart` | `restart` |
| `mark_lowers_highest_signed` | P3 | `answer_barrier` | `answer_barrier` |
| `copied_signer_state_is_trusted` | P8 | `restart` | `restart` |
| `quorum_omits_next_voters` | P2 | Stopped by the ledger | Stopped by the ledger |
| `truncation_keeps_quorum` | P2 | `confirm_barrier` | `confirm_barrier` |
| `barrier_reply_differs_from_step` | P3 | `confirm_barrier` | `confirm_barrier` |
| `barrier_ignores_min_commit_index` | P3 | `answer_query` | `answer_query` |
| `origin_ignores_rollback` | P2 | `send_receipts` | `send_receipts` |
| `signature_is_cached_before_check` | P5 | **Escaped**; new scenario | `recheck_signature` |
| `unshared_block_is_not_verified` | P5 | **Escaped**; scenario | `recheck_signature` |
| `rollback_keeps_credit` | P2 | `report_state` | `report_state` |
| `log_directory_is_not_synced` | P1 | **Escaped**; simulator | **Escaped**; simulator |
| `snapshot_loses_term_runs` | P4 | `answer_status` | `answer_status` |
| `encoded_status_is_off_by_one` | P4 |  | `answer_query` |
| `compact_receipt_repeats_sequence` | P2 |  | `answer_query` |
| `only_first_signature_is_checked` | P5 |  | `recheck_signature` |
| `failed_lookup_expires_transfer` | P4 |  | `answer_expired` |
| `status_expires_by_executed_time` | P4 |  | `answer_expired` |
| `log_file_is_not_synced` | P1 |  | **Escaped**; simulator |
| `search_skips_sealed_segments` | P4 | **Escaped**; simulator | `confirm_absence` |

With `response_has_cached_certificate`, the first round's three payments still got valid receipts, so no client saw that bug.
Only the new check showed the wrong responses.

## Fixes

| Kind | Fix | Not chosen |
|---|---|---|
| `confirm_absence` took its arguments from the code that builds the answer | The search's own job reports the absence, and the horizon comes from the ledger's views for traces | A second search. It would share the index, and so the bug |
| A search could omit whole ranges | The search lists the ranges that it has searched or excluded. Unless they cover every committed index, `confirm_absence` gets the horizon 0 and fails. `search_skips_candidate_range` is a second mutant of this kind, by the author of the check | The covered index as an argument of the step. It would explain a violation better, but changes the specification and the trace format |
| Encoding came after the last step | The server decodes a sample of its responses and compares them | Checking all. It would repeat each client's work on the replica |
| No step covered members' signatures | `recheck_signature`, for a sample | Checking all, which doubles the largest cost of a follower. Another verifier, since one signature on which they differ would halt every follower |

Both samples bound their rate, so under load they find a frequent bug and can miss a single occurrence. Their cost was not measured.

## What still escapes

- **An omitted sync.** The host may roll back the data directory, so a shorter log after a restart is a legal behaviour.
- **A search of the history that misses an entry within a range, or a filter that wrongly excludes one.** Nothing but that search reads the entry.

## The proof

Twenty guards were weakened one at a time, and the proof of the rule failed for 15.

| Still proved without | Result |
|---|---|
| `answer_query`: the state is committed | No theorem needed it. `ghost.m` now asserts it |
| `send_receipts`: `last_index <= index` | The same |
| `answer_query`: `min_index`; `answer_expired`: the search | These are requirements, not means. Code mutants fail without them |
| `truncate_log`: the mark in memory | The saved mark suffices for safety |

## Removing signed steps

Three real replicas, with r2 stopped so that every commit cites r1. The validator was down, and the host had no key.

| The host of r1 | Verdict |
|---|---|
| Rolls back its trace file, with or without a restart, or also deletes the signer state | r1 is charged |
| Deletes a middle file, or the trace directory | r1 is charged |
| Rolls back its trace file, and deletes the anchor, replaces it by an old copy, or rolls it back in place | At first `partial`, with 42 to 70 lost events. Now r1 is [charged at its next start](trace-anchor.md#without-the-anchor) |

The last row needs write access to the signer directory. A host that also removes the signer state is not charged, since that equals a destroyed machine.

## Found on the way

The new events moved a test's random cut, and exposed two false violations with pruned traces. Both need a replica that restarts from
an older snapshot than the first one that the validator has seen. `assume_appended` now rebuilds that term, and `assume_proposed` no
longer lowers the start of the known history.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What is not modelled

- **Execution.** An entry has no content. Balances, duplicate detection (P7) and the Merkle tree appear only as a root and as digests
  of state, of which traces hold 64 bits. So a bug on which all replicas agree passes. The simulator and `lemark audit` check them.
- **Cryptography and bad replicas.** A signature is the fact that its step happened. The searches have only crash faults.
  So they show that true denials are safe, but not how the code excludes a false one; `adversary_test` does that.
- **Time and liveness.** Timeouts, pre-vote, check-quorum, leader transfer, relays and flow control only choose among legal
  steps. The simulator checks progress.
- **Storage.** A restart empties the log, and reading it back is `accept_frame`, so every loss of a suffix is covered.
  A log that an omitted sync has lost is therefore legal too; the simulator finds that bug. Segments, archives and the content of snapshots are not modelled.
- **Searches on disk.** `expired` must follow a search that found nothing. A search that misses an entry passes, unless memory
  still holds that entry. The simulator checks searches.
- **The content of answers.** `answer_inspector.cc` computes the arguments `matches_ledger`, `matches_request` and `proves_root`,
  so that a trace holds no balance or reference. No step covers the decoding of a request, or the ID that pairs it with its response.
- **What lies between samples.** Encoded responses, signatures, feed pages and accounts are [checked by sample](../docs/specification.md#answers-and-signatures). That finds a frequent bug,
  and can miss a single occurrence.
- **The indexes of the history.** `confirm_absence` requires that each committed range was searched or excluded. It trusts the filter and the time ranges
  that exclude one, and the search within one. A search that reaches into the duplicate window, or looks for a conflicting use, has no step; if it omits a range, the answer is `unavailable`.
- **Reused replica IDs.** The validator checks the holders of an ID as one replica whose state starts again. Only a unit test checks that a new holder counts toward no old quorum.
- **History before a disaster recovery.** Governors vouch for it.
