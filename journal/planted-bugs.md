# Thirty planted bugs

This list was written before its author read the spec, the answer gate or the validator. The promises are model-labelled.

| Mutant | Promise | Bug |
|---|---|---|
| `balance_has_uncommitted_sequence` | P3 | A balance comes with the sequence number of the executed state. |
| `newest_account_is_not_found` | P3 | The account that was opened last is reported as missing. |
| `pending_id_is_invalid` | P4 | An ID beyond the commit index is `invalid` in the term of the commit too. |
| `retry_is_answered_before_commit` | P1 | A retry is answered although its original has not committed. |
| `expiry_uses_uncommitted_time` | P4 | `expired` follows from the ledger time of an uncommitted frame. |
| `failed_search_counts_as_absence` | P4 | A search of the history that fails counts as one without a match. |
| `feed_omits_incoming_payments` | P3 | A member's feed has only the transfers that it submitted. |
| `evidence_has_first_payload` | P2 | A signed transfer comes with the payload of the first transfer of its batch. |
| `missing_transfer_needs_no_barrier` | P3 | A lagging replica says that no transfer has committed at an index, without a barrier. |
| `certificate_mislabels_signers` | P2 | A certificate lists its first two signatures under each other's replica. |
| `response_has_cached_certificate` | P2 | The server reuses an encoded certificate for a whole term. |
| `encoded_balance_loses_sign` | P3 | The server encodes a balance as an unsigned 32-bit number. |
| `cosignature_omits_configuration` | P2 | The co-signed text always names configuration 0. |
| `retry_is_pending_in_current_term` | P4 | The ID of a retry has the current term, and not that of its original. |
| `vote_signs_own_checkpoint` | none | A voter signs its own last checkpoint, and not the candidate's. |
| `restored_signer_may_vote` | P8 | A restored signer state has its vote unspent. |
| `candidate_keeps_earlier_voters` | P2 | A candidate also counts the voters of its previous election. |
| `save_covers_later_changes` | P1 | A save of the signer state counts for changes that were made while it ran. |
| `mark_lowers_highest_signed` | P3 | Lowering the mark also lowers the highest co-signed checkpoint. |
| `copied_signer_state_is_trusted` | P8 | A signer state that was restored from a copy is used. |
| `quorum_omits_next_voters` | P2 | The quorum that is read from the ledger lacks the next voters of a pending change. |
| `truncation_keeps_quorum` | P2 | A truncation keeps the quorum of a removed checkpoint. |
| `barrier_reply_differs_from_step` | P3 | The reply to a barrier holds the commit, whatever its step returned. |
| `barrier_ignores_min_commit_index` | P3 | A read does not wait for the index that its client has seen. |
| `origin_ignores_rollback` | P2 | An origin keeps the positions of its batches in frames that were rolled back. |
| `signature_is_cached_before_check` | P5 | A member's signature enters the cache before its check, so a repeated forgery passes. |
| `unshared_block_is_not_verified` | P5 | In a frame with a shared block, a follower does not verify the signatures in the other blocks. |
| `rollback_keeps_credit` | P2 | A rollback reverts the debit of a transfer, but not its credit. |
| `log_directory_is_not_synced` | P1 | The directory entry of a new log file is not synced. |
| `snapshot_loses_term_runs` | P4 | After a snapshot is installed, every entry in it has the term of its last one. |
