#include "protocol/signature_checks.h"

#include "common/error.h"

namespace lemark {

// Throws Error(not_found) if the replica does not know the configuration yet.
const Configuration& SignatureChecks::get_signing_configuration(const Checkpoint& checkpoint) const {
  return configurations_.get_configurations()->get_electing_configuration(checkpoint);
}

// The voters of an earlier configuration have no say about what follows the commit.
void SignatureChecks::reject_retired_configuration(const Checkpoint& checkpoint) const {
  const uint64_t committed_number = consensus_.get_checkpoints().front().configuration_number;
  if (checkpoint.configuration_number < committed_number) {
    throw_error(ErrorCode::bad_signature, "checkpoint {} names configuration {}, but {} is committed",
                format_transaction_id(checkpoint.id), checkpoint.configuration_number, committed_number);
  }
}

// Only a replica that holds a checkpoint knows whether a change of the voters is pending there. The others
// count the voters of its configuration, which suffices to know that no competing entry can commit.
bool SignatureChecks::is_quorum_for(const Checkpoint& checkpoint, ReplicaSet signers) const {
  const Checkpoint* own_checkpoint = consensus_.find_checkpoint(checkpoint.id);
  return own_checkpoint != nullptr && *own_checkpoint == checkpoint
             ? consensus_.get_quorum_at(checkpoint.id.index).is_met_by(signers)
             : contains_majority(signers, get_signing_configuration(checkpoint).get_voters());
}

void SignatureChecks::verify_replica_signature(const Checkpoint& checkpoint, ReplicaId replica,
                                               ByteView message, const Signature& signature) const {
  verify_replica_signatures(get_signing_configuration(checkpoint), message, {{replica, signature}});
}

void SignatureChecks::verify_election(const ElectionCertificate& election) const {
  const Ballot& ballot = election.ballot;
  if (ballot.term > consensus_.get_commit_id().term) reject_retired_configuration(ballot.checkpoint);
  verify_votes(get_signing_configuration(ballot.checkpoint), election,
               [&](ReplicaSet voters) { return is_quorum_for(ballot.checkpoint, voters); });
}

void SignatureChecks::verify_proposal(const ElectionCertificate& election,
                                      const CheckpointProposal& proposal) const {
  if (proposal.checkpoint.id.term != election.ballot.term) {
    throw_error(ErrorCode::bad_signature, "the proposal has term {}, but the election has term {}",
                proposal.checkpoint.id.term, election.ballot.term);
  }
  if (configurations_.get_configurations()->is_resume_checkpoint(proposal.checkpoint)) return;
  verify_replica_signature(
      election.ballot.checkpoint, election.ballot.candidate,
      encode_proposal_statement(runtime_.get_origin(proposal.checkpoint.id.index), proposal.checkpoint),
      proposal.signature);
}

void SignatureChecks::verify_skip_attestation(const ElectionCertificate& election, const Frame& frame,
                                              std::span<const SharedBatch> batches) const {
  verify_replica_signature(
      election.ballot.checkpoint, election.ballot.candidate,
      encode_skip_statement(runtime_.get_origin(frame.header.first_index), frame, batches),
      frame.skip_attestation.value().signature);
}

ReplicaSet SignatureChecks::verify_certificate(const CommitCertificate& certificate) const {
  const Checkpoint& checkpoint = certificate.checkpoint;
  if (checkpoint.id > consensus_.get_commit_id()) reject_retired_configuration(checkpoint);
  const ReplicaSet signers = verify_commit_certificate(get_signing_configuration(checkpoint), certificate);
  if (!is_quorum_for(checkpoint, signers)) {
    throw_error(ErrorCode::bad_signature, "the certificate of {} lacks a majority of the next voters",
                format_transaction_id(checkpoint.id));
  }
  return signers;
}

}  // namespace lemark
