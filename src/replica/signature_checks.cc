#include "replica/signature_checks.h"

namespace lemark {

void verify_replica_signature(const ReplicaContext& context, ReplicaId replica, ByteView message,
                              const Signature& signature) {
  verify_replica_signatures(*context.get_configuration(), message, {{replica, signature}});
}

void verify_election(const ReplicaContext& context, const ElectionCertificate& election) {
  const Ballot& ballot = election.ballot;
  const ReplicaSet voters = verify_replica_signatures(
      *context.get_configuration(), encode_vote_statement(context.get_origin(), ballot), election.votes);
  if (!context.consensus.has_quorum(voters) || !contains_replica(voters, ballot.candidate)) {
    throw_error(ErrorCode::bad_signature,
                "the {} votes of term {} are not a majority that includes the candidate",
                election.votes.size(), ballot.term);
  }
}

void verify_proposal(const ReplicaContext& context, const ElectionCertificate& election,
                     const CheckpointProposal& proposal) {
  if (proposal.checkpoint.id.term != election.ballot.term) {
    throw_error(ErrorCode::bad_signature, "the proposal has term {}, but the election has term {}",
                proposal.checkpoint.id.term, election.ballot.term);
  }
  verify_replica_signature(context, election.ballot.candidate,
                           encode_proposal_statement(context.get_origin(), proposal.checkpoint),
                           proposal.signature);
}

ReplicaSet verify_certificate(const ReplicaContext& context, const CommitCertificate& certificate) {
  return verify_commit_certificate(*context.get_configuration(), certificate);
}

}  // namespace lemark
