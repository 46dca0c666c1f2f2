#include "consensus/consensus.h"

namespace lemark {

SharedReadGroup Consensus::get_read_group() {
  auto& groups = waiting_read_groups_;
  if (groups.empty() || groups.back()->arrival_nonce != highest_barrier_nonce_) {
    while (!groups.empty() && groups.front().use_count() == 1) groups.pop_front();
    groups.push_back(std::make_shared<ReadGroup>(ReadGroup{highest_barrier_nonce_}));
  }
  return groups.back();
}

void Consensus::start_barrier(uint64_t nonce) {
  barrier_nonce_ = nonce;
  highest_barrier_nonce_ = std::max(highest_barrier_nonce_, nonce);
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

void Consensus::finish_barrier() {
  for (auto& groups = waiting_read_groups_; !groups.empty() && groups.front()->arrival_nonce < barrier_nonce_;
       groups.pop_front()) {
    groups.front()->barrier_index = get_commit_id().index;
  }
  record_step(Step::finish_barrier, {get_commit_id().index});
}

bool Consensus::answer_query(const ReadGroup& group, LogIndex min_index, const QuerySummary& summary) {
  return try_record_step(Step::answer_query, {summary.needs_barrier, group.arrival_nonce, group.barrier_index,
                                              summary.state_index, min_index, summary.matches_ledger});
}

bool Consensus::answer_pending(const PendingSummary& summary) {
  return try_record_step(Step::answer_pending, {summary.first_id.term, summary.first_id.index,
                                                summary.last_index, summary.matches_request});
}

EntryStatus Consensus::get_entry_status(EntryId id) const {
  const EntryId commit_id = get_commit_id();
  if (id.index <= commit_id.index)
    return terms_.holds_entry(id) ? EntryStatus::committed : EntryStatus::invalid;
  if (commit_id.term > id.term) return EntryStatus::invalid;
  return terms_.holds_entry(id) ? EntryStatus::pending : EntryStatus::unknown;
}

bool Consensus::answer_status(EntryId id, EntryStatus status) {
  return try_record_step(Step::answer_status, {id.term, id.index, static_cast<uint64_t>(status)});
}

bool Consensus::confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon) {
  return try_record_step(Step::confirm_absence, {reference, created_at, horizon});
}

std::optional<ExpiryToken> Consensus::answer_expired(uint64_t reference) {
  if (!try_record_step(Step::answer_expired, {reference})) return std::nullopt;
  return ExpiryToken(reference);
}

std::optional<ReceiptToken> Consensus::send_receipts(const ReceiptSummary& summary) {
  const Checkpoint& checkpoint = summary.certificate->checkpoint;
  if (!try_record_step(Step::send_receipts,
                       {checkpoint.id.term, checkpoint.id.index, to_trace_root(checkpoint.root),
                        collect_replicas(summary.certificate->signatures), summary.last_index,
                        summary.proves_root, summary.matches_request}))
    return std::nullopt;
  return ReceiptToken(summary);
}

}  // namespace lemark
