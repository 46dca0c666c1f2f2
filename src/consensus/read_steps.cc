#include "consensus/consensus.h"

namespace lemark {

void Consensus::start_barrier(uint64_t nonce) {
  barrier_nonce_ = nonce;
  is_barrier_void_ = false;
  record_step(Step::start_barrier, {nonce});
}

void Consensus::suspend_barrier() { record_step(Step::suspend_barrier, {barrier_nonce_}); }

void Consensus::resume_barrier(uint64_t nonce) {
  barrier_nonce_ = nonce;
  record_step(Step::resume_barrier, {nonce});
}

EntryId Consensus::answer_barrier(ReplicaId requester, uint64_t nonce, const Cause& cause) {
  const EntryId answer = signer_.highest_signed;
  record_step(Step::answer_barrier, {requester, nonce, answer.term, answer.index}, cause);
  return answer;
}

bool Consensus::can_confirm_barrier(EntryId highest_signed) const {
  return get_commit_id() >= highest_signed;
}

void Consensus::confirm_barrier(ReplicaId responder, EntryId highest_signed, const Cause& cause) {
  record_step(Step::confirm_barrier, {responder, barrier_nonce_, highest_signed.term, highest_signed.index},
              cause);
}

void Consensus::finish_barrier() { record_step(Step::finish_barrier, {get_commit_id().index}); }

void Consensus::answer_read() { record_step(Step::answer_read, {get_commit_id().index}); }

EntryStatus Consensus::get_entry_status(EntryId id) const {
  const EntryId commit_id = get_commit_id();
  if (id.index <= commit_id.index)
    return terms_.holds_entry(id) ? EntryStatus::committed : EntryStatus::invalid;
  if (commit_id.term > id.term) return EntryStatus::invalid;
  return terms_.holds_entry(id) ? EntryStatus::pending : EntryStatus::unknown;
}

EntryStatus Consensus::answer_status(EntryId id) {
  const EntryStatus status = get_entry_status(id);
  record_step(Step::answer_status, {id.term, id.index, static_cast<uint64_t>(status)});
  return status;
}

void Consensus::confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon) {
  record_step(Step::confirm_absence, {reference, created_at, horizon});
}

void Consensus::answer_expired(uint64_t reference) { record_step(Step::answer_expired, {reference}); }

void Consensus::issue_receipts(LogIndex last_index) {
  const Checkpoint& checkpoint = checkpoints_.front();
  record_step(Step::issue_receipts,
              {last_index, checkpoint.id.term, checkpoint.id.index, to_trace_root(checkpoint.root)});
}

}  // namespace lemark
