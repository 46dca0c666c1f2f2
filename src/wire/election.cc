#include "wire/election.h"

#include "common/codec.h"

namespace lemark {

Bytes encode_vote_statement(std::string_view origin, const Ballot& ballot) {
  return encode_fields(std::string_view("lemark/vote/v1"), origin, ballot);
}

Bytes encode_proposal_statement(std::string_view origin, const Checkpoint& checkpoint) {
  return encode_fields(std::string_view("lemark/proposal/v1"), origin, checkpoint);
}

ReplicaSet verify_votes(const Configuration& configuration, const ElectionCertificate& election,
                        const std::function<bool(ReplicaSet)>& is_quorum) {
  const Ballot& ballot = election.ballot;
  const ReplicaSet voters = verify_replica_signatures(
      configuration, encode_vote_statement(configuration.origin, ballot), election.votes);
  if (!is_quorum(voters) || !contains_replica(voters, ballot.candidate)) {
    throw_error(ErrorCode::bad_signature,
                "the {} votes of term {} are not a majority that includes the candidate",
                election.votes.size(), ballot.term);
  }
  return voters;
}

}  // namespace lemark
