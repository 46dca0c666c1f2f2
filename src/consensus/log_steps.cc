#include <algorithm>

#include "consensus/consensus.h"

namespace lemark {
namespace {

uint64_t get_trace_root(const Checkpoint* checkpoint) {
  return checkpoint == nullptr ? 0 : to_trace_root(checkpoint->root);
}

}  // namespace

const Checkpoint* Consensus::find_checkpoint(EntryId id) const {
  const auto checkpoint = std::ranges::lower_bound(checkpoints_, id, {}, &Checkpoint::id);
  return checkpoint != checkpoints_.end() && checkpoint->id == id ? &*checkpoint : nullptr;
}

void Consensus::extend_log(EntryId last_id, const Checkpoint* checkpoint) {
  terms_.extend_to(last_id);
  if (checkpoint == nullptr) return;
  checkpoints_.push_back(*checkpoint);
  adopt_staged_quorum(last_id.index);
}

void Consensus::adopt_staged_quorum(LogIndex index) {
  if (staged_quorum_ == get_quorum()) return;
  quorums_[index] = staged_quorum_;
  is_barrier_void_ = true;
}

void Consensus::stage_quorum(const Quorum& quorum) {
  if (std::exchange(staged_quorum_, quorum) != quorum)
    record_step(Step::stage_quorum, {quorum.voters, quorum.next_voters});
}

void Consensus::cut_log(EntryId checkpoint) {
  terms_.truncate_after(checkpoint.index);
  while (checkpoints_.size() > 1 && checkpoints_.back().id.index > checkpoint.index) checkpoints_.pop_back();
  if (durable_id_.index > checkpoint.index) durable_id_ = checkpoint;
  const Quorum previous_quorum = get_quorum();
  quorums_.erase(quorums_.upper_bound(checkpoint.index), quorums_.end());
  is_barrier_void_ |= get_quorum() != previous_quorum;
}

void Consensus::append_frame(LogIndex last_index) {
  const LogIndex first_index = get_last_id().index + 1;
  extend_log({signer_.term, last_index}, nullptr);
  record_step(Step::append_frame, {signer_.term, first_index, last_index, false, 0});
}

ProposalToken Consensus::append_frame(const Checkpoint& checkpoint) {
  const LogIndex first_index = get_last_id().index + 1;
  extend_log(checkpoint.id, &checkpoint);
  record_step(Step::append_frame,
              {checkpoint.id.term, first_index, checkpoint.id.index, true, get_trace_root(&checkpoint)});
  return ProposalToken(checkpoint);
}

void Consensus::accept_frame(EntryId previous_id, EntryId last_id, const Checkpoint* checkpoint,
                             const Cause& cause) {
  extend_log(last_id, checkpoint);
  record_step(Step::accept_frame,
              {last_id.term, previous_id.term, previous_id.index + 1, last_id.index, checkpoint != nullptr,
               get_trace_root(checkpoint)},
              cause);
}

void Consensus::recheck_signature(bool is_valid) {
  record_step(Step::recheck_signature, {get_last_id().index, is_valid});
}

void Consensus::sync_log(EntryId id, LogIndex stored_index) {
  durable_id_ = id;
  record_step(Step::sync_log, {id.term, id.index, stored_index});
}

bool Consensus::can_lower_mark(EntryId checkpoint) const {
  return role_ == Role::follower && !is_recovering() && signer_.term > signer_.mark.term &&
         checkpoint < signer_.mark && find_checkpoint(checkpoint) != nullptr &&
         checkpoint.index < get_last_id().index;
}

void Consensus::lower_mark(EntryId checkpoint, const Cause& cause) {
  const EntryId next_id = terms_.get_entry_id(checkpoint.index + 1);
  set_mark(checkpoint);
  record_step(Step::lower_mark,
              {checkpoint.term, checkpoint.index, next_id.term, next_id.index, signer_.term}, cause);
}

bool Consensus::lacks_checkpoint(const Checkpoint& checkpoint) const {
  const Checkpoint* own_checkpoint = find_checkpoint(checkpoint.id);
  // A trace holds only a prefix of each root.
  return checkpoint.id.index >= get_commit_id().index &&
         (own_checkpoint == nullptr || get_trace_root(own_checkpoint) != get_trace_root(&checkpoint));
}

bool Consensus::can_deny_checkpoint(const Checkpoint& checkpoint) const {
  return can_answer() && checkpoint.id.term < saved_signer_.term && lacks_checkpoint(checkpoint);
}

void Consensus::deny_checkpoint(const Checkpoint& checkpoint, const Cause& cause) {
  record_step(Step::deny_checkpoint, {checkpoint.id.term, checkpoint.id.index, get_trace_root(&checkpoint)},
              cause);
}

bool Consensus::can_abandon_checkpoints(EntryId first, ReplicaSet witnesses) const {
  return !is_recovering() && first.term == get_last_checkpoint().id.term && first.term < signer_.term &&
         get_quorum_at(first.index) == get_quorum() &&
         !get_quorum().is_met_by(~witnesses | get_ambiguous_replicas());
}

void Consensus::abandon_checkpoints(EntryId kept, EntryId first, ReplicaSet witnesses, const Cause& cause) {
  set_mark(kept);
  record_step(Step::abandon_checkpoints, {kept.term, kept.index, first.term, first.index, witnesses}, cause);
}

bool Consensus::can_truncate_log(EntryId checkpoint, EntryId certified) const {
  if (role_ != Role::follower || checkpoint.index >= get_last_id().index) return false;
  if (find_checkpoint(checkpoint) == nullptr) return false;
  const bool keeps_mark = checkpoint >= signer_.mark && checkpoint >= saved_signer_.mark;
  // A majority holds `certified`, so a replica that falls below its mark can always recover to it.
  // The mark's term has ended, so that an equivocating leader cannot make the replica co-sign both branches.
  const bool can_recover = certified >= signer_.mark && certified.index > get_commit_id().index &&
                           !terms_.holds_entry(certified) &&
                           std::max(certified.term, saved_signer_.term) > signer_.mark.term;
  return keeps_mark || is_recovering() || can_recover;
}

void Consensus::truncate_log(EntryId checkpoint, EntryId certified, const Cause& cause) {
  cut_log(checkpoint);
  record_step(Step::truncate_log, {checkpoint.term, checkpoint.index, certified.term, certified.index},
              cause);
}

void Consensus::install_snapshot(const Checkpoint& checkpoint, TermRuns terms, const Cause& cause) {
  terms_ = std::move(terms);
  nonce_id_ = {};  // The spec keeps no entry below a snapshot, so a lost signer needs a new nonce entry.
  checkpoints_ = {checkpoint};
  is_barrier_void_ |= staged_quorum_ != get_quorum();
  quorums_ = {{0, staged_quorum_}};
  durable_id_ = checkpoint.id;
  record_step(Step::install_snapshot, {checkpoint.id.term, checkpoint.id.index, get_trace_root(&checkpoint)},
              cause);
}

}  // namespace lemark
