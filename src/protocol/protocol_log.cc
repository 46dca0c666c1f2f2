#include "protocol/protocol_log.h"

#include "ledger/frame_check.h"
#include "protocol/ledger_quorum.h"

namespace lemark {

ProtocolLog::ProtocolLog(const Ledger& ledger, Consensus& consensus, ConfigurationChain& configurations,
                         const SignatureChecks& signatures, DisasterRecovery& recovery,
                         LeaderMonitor& leader_monitor, DurableSigner& signer)
    : ledger_(ledger),
      consensus_(consensus),
      configurations_(configurations),
      signatures_(signatures),
      recovery_(recovery),
      leader_monitor_(leader_monitor),
      signer_(signer) {
  proposals_[0] = {{consensus_.get_last_checkpoint()}};
}

std::optional<CommitCertificate> ProtocolLog::copy_certificate() const {
  return certificate_ ? std::optional(*certificate_) : std::nullopt;
}

uint64_t ProtocolLog::count_uncommitted_entries() const {
  return consensus_.get_last_id().index - consensus_.get_commit_id().index;
}

void ProtocolLog::add_proposal(ProposedCheckpoint proposal) {
  const LogIndex index = proposal.proposal.checkpoint.id.index;
  proposals_[index] = std::move(proposal);
  // Even an uncommitted configuration entry holds a valid link, so a truncation never shortens the chain.
  const SharedConfigurationState& state = ledger_.get_configuration_state();
  configurations_.adopt_configurations({state, &state->history});
}

void ProtocolLog::start_term(ElectionCertificate election, Timestamp ledger_time, const Cause& cause) {
  consensus_.become_leader(collect_replicas(election.votes), cause);
  discard_entries_after(consensus_.get_last_id().index);
  own_election_ = std::make_shared<const ElectionCertificate>(std::move(election));
  for (LogObserver* observer : observers_) observer->handle_term_start(*own_election_, ledger_time);
  LEMARK_CHECK(get_last_proposal().election == own_election_, "term {} has no first frame",
               own_election_->ballot.term);
}

CheckpointProposal ProtocolLog::propose_checkpoint(const Checkpoint& checkpoint) {
  consensus_.stage_quorum(get_ledger_quorum(ledger_));
  const CheckpointProposal proposal{checkpoint, signer_.sign_statement(consensus_.append_frame(checkpoint))};
  add_proposal({proposal, own_election_});
  return proposal;
}

void ProtocolLog::append_unsigned_frame(LogIndex last_index) { consensus_.append_frame(last_index); }

void ProtocolLog::append_nonce(ReplicaId requester, uint64_t nonce, const Cause& cause) {
  consensus_.append_nonce(requester, nonce, consensus_.get_last_id().index + 1, cause);
}

SharedElection ProtocolLog::verify_leadership(const Frame& frame) const {
  auto election = parse_term_start(frame, consensus_.get_last_checkpoint());
  if (!election) return get_last_proposal().election;
  signatures_.verify_election(*election);
  return std::make_shared<const ElectionCertificate>(std::move(*election));
}

SharedElection ProtocolLog::verify_frame(const Frame& frame, std::span<const SharedBatch> batches) const {
  recovery_.reject_discarded_frame(frame);
  SharedElection election = verify_leadership(frame);
  if (frame.proposal) signatures_.verify_proposal(*election, *frame.proposal);
  if (check_skip_attestation(frame, batches)) signatures_.verify_skip_attestation(*election, frame, batches);
  return election;
}

void ProtocolLog::accept_frame(const Frame& frame, SharedElection election, const Cause& cause) {
  const FrameHeader& header = frame.header;
  // The step, and later the co-signature, get the root of this replica's tree and not that of the frame.
  const Checkpoint own_checkpoint =
      frame.proposal ? compute_checkpoint(ledger_, header.get_last_id()) : Checkpoint{};
  const Checkpoint* checkpoint = frame.proposal ? &own_checkpoint : nullptr;
  if (header.term > consensus_.get_term()) consensus_.observe_term(header.term, cause);
  if (checkpoint != nullptr) consensus_.stage_quorum(recovery_.get_checkpoint_quorum(*checkpoint));
  consensus_.accept_frame(header.get_previous_id(), header.get_last_id(), checkpoint, cause);
  if (checkpoint != nullptr) add_proposal({*frame.proposal, std::move(election)});
  signer_.find_nonce(frame, cause);
}

// The tree that the leader was elected with holds every committed entry of earlier terms. If it ends at
// the common entry or continues with another leaf, this replica's later entries can never commit.
void ProtocolLog::verify_divergence(const Divergence& message) const {
  const Ballot* ballot = leader_monitor_.find_leader_ballot();
  if (ballot == nullptr || !consensus_.can_lower_mark(message.common_id)) {
    throw_error(ErrorCode::invalid_argument, "cannot truncate to {}: the commit is at {} and the mark at {}",
                format_transaction_id(message.common_id), format_transaction_id(consensus_.get_commit_id()),
                format_transaction_id(consensus_.get_signer_state().mark));
  }
  if (ballot->checkpoint == *consensus_.find_checkpoint(message.common_id)) return;
  const LogIndex next_index = message.common_id.index + 1;
  verify_inclusion(message.next_leaf_hash, next_index, ballot->checkpoint.get_tree_size(),
                   message.inclusion_proof, ballot->checkpoint.root);
  if (message.next_leaf_hash == ledger_.get_tree().get_node(0, next_index)) {
    throw_error(ErrorCode::invalid_argument, "the leader was elected with this replica's entry at index {}",
                next_index);
  }
}

void ProtocolLog::lower_mark(const Divergence& message, const Cause& cause) {
  verify_divergence(message);
  consensus_.lower_mark(message.common_id, cause);
}

void ProtocolLog::record_sync(EntryId last_id, LogIndex stored_index) {
  consensus_.sync_log(last_id, stored_index);
}

void ProtocolLog::truncate_log(EntryId checkpoint, const Cause& cause) {
  consensus_.truncate_log(checkpoint, highest_certified_id_, cause);
  discard_entries_after(checkpoint.index);
}

void ProtocolLog::drop_unsigned_tail() {
  const EntryId checkpoint = consensus_.get_last_checkpoint().id;
  if (consensus_.can_truncate_log(checkpoint, highest_certified_id_)) {
    truncate_log(checkpoint, {});
  }
}

void ProtocolLog::abandon_branch(EntryId checkpoint) {
  ++abandoned_branch_count_;
  truncate_log(checkpoint, {});
}

void ProtocolLog::discard_entries_after(LogIndex last_index) {
  proposals_.erase(proposals_.upper_bound(last_index), proposals_.end());
  LEMARK_CHECK(!proposals_.empty(), "last_index {} is below the commit index", last_index);
  for (LogObserver* observer : observers_) observer->handle_truncation(last_index);
}

void ProtocolLog::install_snapshot(ProposedCheckpoint proposal, TermRuns terms, const Cause& cause) {
  const Checkpoint& checkpoint = proposal.proposal.checkpoint;
  if (checkpoint.id.term > consensus_.get_term()) consensus_.observe_term(checkpoint.id.term, cause);
  if (consensus_.get_role() != Role::follower) consensus_.step_down();
  consensus_.stage_quorum(get_ledger_quorum(ledger_));
  consensus_.install_snapshot(checkpoint, std::move(terms), cause);
  proposals_.clear();
  add_proposal(std::move(proposal));
  certificate_ = nullptr;
  commit_signers_ = 0;
}

void ProtocolLog::commit_checkpoint(SharedCertificate certificate, ReplicaSet signers, const Cause& cause) {
  const LogIndex first_index = consensus_.get_commit_id().index + 1;
  consensus_.advance_commit(certificate->checkpoint, signers, cause);
  proposals_.erase(proposals_.begin(), proposals_.lower_bound(certificate->checkpoint.id.index));
  record_certified_id(certificate->checkpoint.id);
  certificate_ = std::move(certificate);
  commit_signers_ = signers;
  for (LogObserver* observer : observers_) observer->handle_commit(first_index);
  const StateReport report = ledger_.report_committed_state();
  consensus_.report_state(report.index, report.executed_digest, report.digest);
}

}  // namespace lemark
