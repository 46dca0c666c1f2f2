// Construction, tracing, and the steps that concern the signer state.

#include "consensus/consensus.h"

#include <algorithm>

namespace lemark {
namespace {

// A peer's Lamport time above this is forged, and adopting it would let the clock wrap.
constexpr uint64_t max_lamport_time = uint64_t{1} << 62;

}  // namespace

Consensus::Consensus(ReplicaId self, const Checkpoint& genesis, uint64_t incarnation, TraceSink& trace_sink)
    : self_(self), trace_sink_(trace_sink), stamp_{.incarnation = incarnation}, checkpoints_{genesis} {}

void Consensus::observe_stamp(const Stamp& stamp) {
  if (stamp.lamport_time > max_lamport_time) return;
  observed_lamport_time_ = std::max(observed_lamport_time_, stamp.lamport_time);
}

TraceEvent Consensus::create_event(Step step, std::initializer_list<StepArgument> arguments,
                                   const Cause& cause) const {
  TraceEvent event{.step = step,
                   .argument_count = static_cast<uint8_t>(arguments.size()),
                   .state = {signer_.term, role_, signer_.vote, get_last_id().index, durable_id_.index,
                             get_commit_id().index},
                   .stamp = {stamp_.incarnation, stamp_.sequence + 1,
                             std::max(stamp_.lamport_time, observed_lamport_time_) + 1},
                   .cause = cause};
  std::ranges::transform(arguments, event.arguments.begin(), &StepArgument::value);
  return event;
}

void Consensus::record_step(Step step, std::initializer_list<StepArgument> arguments, const Cause& cause) {
  const TraceEvent event = create_event(step, arguments, cause);
  stamp_ = event.stamp;
  trace_sink_.record_event(event);
}

bool Consensus::try_record_step(Step step, std::initializer_list<StepArgument> arguments) {
  illegal_answer_ = trace_sink_.describe_illegal_step(create_event(step, arguments, {}));
  if (illegal_answer_.empty()) record_step(step, arguments);
  return illegal_answer_.empty();
}

ReplicaSet Consensus::get_ambiguous_replicas() const {
  ReplicaSet replicas = 0;
  for (auto entry = reassigned_ids_.lower_bound(checkpoints_.front().configuration_number);
       entry != reassigned_ids_.end(); ++entry) {
    replicas |= entry->second;
  }
  return replicas;
}

bool Consensus::is_signer_unused() const {
  return !is_signer_lost_ && saved_signer_.term == 0 && signer_.vote == no_replica &&
         signer_.highest_signed == EntryId{};
}

void Consensus::set_mark(EntryId checkpoint) {
  signer_.mark = checkpoint;
  signer_.highest_signed = std::max(signer_.highest_signed, checkpoint);
}

void Consensus::restart(const SignerState& state) {
  signer_ = state;
  saved_signer_ = state;
  record_step(Step::restart, {state.term, state.vote, state.mark.term, state.mark.index,
                              state.highest_signed.term, state.highest_signed.index});
}

void Consensus::lose_signer(uint64_t nonce, bool is_restart, const Cause& cause) {
  role_ = Role::follower;
  is_barrier_void_ = true;
  saved_signer_ = {};
  signer_ = {.term = get_last_id().term};
  is_signer_lost_ = true;
  nonce_ = nonce;
  nonce_id_ = {};
  record_step(Step::lose_signer, {nonce, is_restart}, cause);
}

void Consensus::load_configuration(ReplicaSet voters) {
  staged_quorum_ = {voters, voters};
  quorums_ = {{0, staged_quorum_}};
  record_step(Step::load_configuration, {voters});
}

void Consensus::load_recovery(EntryId resume_checkpoint) {
  resume_index_ = resume_checkpoint.index;
  resume_ids_ = {resume_checkpoint};
  record_step(Step::load_recovery, {resume_checkpoint.term, resume_checkpoint.index});
}

void Consensus::load_earlier_recovery(EntryId resume_checkpoint) {
  const Term later_term = resume_ids_.back().term;
  if (resume_checkpoint.index > 0) resume_ids_.push_back(resume_checkpoint);
  record_step(Step::load_earlier_recovery, {later_term, resume_checkpoint.term, resume_checkpoint.index});
}

void Consensus::save_signer() {
  saved_signer_ = signer_;
  record_step(Step::save_signer, {});
}

void Consensus::append_nonce(ReplicaId requester, uint64_t nonce, LogIndex index, const Cause& cause) {
  record_step(Step::append_nonce, {requester, nonce, signer_.term, index}, cause);
}

void Consensus::find_nonce(EntryId id, const Cause& cause) {
  nonce_id_ = id;
  record_step(Step::find_nonce, {nonce_, id.term, id.index}, cause);
}

bool Consensus::can_restore_signer(ReplicaSet commit_signers) const {
  const LogIndex commit_index = get_commit_id().index;
  return is_signer_lost_ && get_nonce_index() > 0 && get_nonce_index() <= commit_index &&
         commit_index <= durable_id_.index && !contains_replica(commit_signers, self_);
}

void Consensus::restore_signer(ReplicaSet commit_signers) {
  const EntryId checkpoint = get_commit_id();
  is_signer_lost_ = false;
  signer_.vote = self_;
  set_mark(checkpoint);
  record_step(Step::restore_signer, {checkpoint.term, checkpoint.index, commit_signers});
}

void Consensus::suspect_signer(uint64_t nonce) {
  is_signer_unconfirmed_ = true;
  nonce_ = nonce;
  record_step(Step::suspect_signer, {nonce});
}

bool Consensus::is_nonce_committed_in_term() const {
  return is_signer_unconfirmed_ && get_nonce_index() > 0 && get_nonce_index() <= get_commit_id().index &&
         get_commit_id().term == signer_.term;
}

bool Consensus::can_raise_mark_to_nonce() const {
  return is_nonce_committed_in_term() && !is_recovering() && get_commit_id().index <= durable_id_.index &&
         signer_.mark < EntryId{signer_.term, get_nonce_index()};
}

bool Consensus::can_confirm_signer() const {
  return is_nonce_committed_in_term() && saved_signer_.mark >= EntryId{signer_.term, get_nonce_index()};
}

void Consensus::confirm_signer() {
  is_signer_unconfirmed_ = false;
  record_step(Step::confirm_signer, {get_commit_id().term, get_commit_id().index});
}

void Consensus::vouch_for_signer() {
  is_signer_unconfirmed_ = false;
  record_step(Step::vouch_for_signer, {});
}

void Consensus::forward_nonce(const Cause& cause) { record_step(Step::forward_nonce, {}, cause); }

void Consensus::reject_message(const Cause& cause) { record_step(Step::reject_message, {}, cause); }

}  // namespace lemark
