#include "replica/signature_checks.h"

#include "replica/configuration_keeper.h"

namespace lemark {
namespace {

// Throws Error(not_found) if the replica does not know the configuration yet.
const Configuration& get_signing_configuration(const ReplicaContext& context, const Checkpoint& checkpoint) {
  return context.configuration_keeper->get_history()->get_electing_configuration(checkpoint);
}

// The voters of an earlier configuration have no say about what follows the commit.
void reject_retired_configuration(const ReplicaContext& context, const Checkpoint& checkpoint) {
  const uint64_t committed_number = context.consensus.get_checkpoints().front().configuration_number;
  if (checkpoint.configuration_number < committed_number) {
    throw_error(ErrorCode::bad_signature, "checkpoint {} names configuration {}, but {} is committed",
                format_transaction_id(checkpoint.id), checkpoint.configuration_number, committed_number);
  }
}

// Only a replica that holds a checkpoint knows whether a change of the voters is pending there. The others
// count the voters of its configuration, which suffices to know that no competing entry can commit.
bool is_quorum_for(const ReplicaContext& context, const Checkpoint& checkpoint, ReplicaSet signers) {
  const Checkpoint* own_checkpoint = context.consensus.find_checkpoint(checkpoint.id);
  return own_checkpoint != nullptr && *own_checkpoint == checkpoint
             ? context.consensus.get_quorum_at(checkpoint.id.index).is_met_by(signers)
             : contains_majority(signers, get_signing_configuration(context, checkpoint).get_voters());
}

}  // namespace

void verify_replica_signature(const ReplicaContext& context, const Checkpoint& checkpoint, ReplicaId replica,
                              ByteView message, const Signature& signature) {
  verify_replica_signatures(get_signing_configuration(context, checkpoint), message, {{replica, signature}});
}

void verify_election(const ReplicaContext& context, const ElectionCertificate& election) {
  const Ballot& ballot = election.ballot;
  if (ballot.term > context.consensus.get_commit_id().term)
    reject_retired_configuration(context, ballot.checkpoint);
  verify_votes(get_signing_configuration(context, ballot.checkpoint), election,
               [&](ReplicaSet voters) { return is_quorum_for(context, ballot.checkpoint, voters); });
}

void verify_proposal(const ReplicaContext& context, const ElectionCertificate& election,
                     const CheckpointProposal& proposal) {
  if (proposal.checkpoint.id.term != election.ballot.term) {
    throw_error(ErrorCode::bad_signature, "the proposal has term {}, but the election has term {}",
                proposal.checkpoint.id.term, election.ballot.term);
  }
  if (context.configuration_keeper->get_history()->is_resume_checkpoint(proposal.checkpoint)) return;
  verify_replica_signature(context, election.ballot.checkpoint, election.ballot.candidate,
                           encode_proposal_statement(context.get_origin(), proposal.checkpoint),
                           proposal.signature);
}

ReplicaSet verify_certificate(const ReplicaContext& context, const CommitCertificate& certificate) {
  const Checkpoint& checkpoint = certificate.checkpoint;
  if (checkpoint.id > context.consensus.get_commit_id()) reject_retired_configuration(context, checkpoint);
  const ReplicaSet signers =
      verify_commit_certificate(get_signing_configuration(context, checkpoint), certificate);
  if (!is_quorum_for(context, checkpoint, signers)) {
    throw_error(ErrorCode::bad_signature, "the certificate of {} lacks a majority of the next voters",
                format_transaction_id(checkpoint.id));
  }
  return signers;
}

}  // namespace lemark
