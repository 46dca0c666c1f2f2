#pragma once

// The signed statements of elections and proposals.

#include <functional>

#include "wire/frame.h"

namespace lemark {

// What a voter signs.
struct Ballot {
  Term term = 0;
  ReplicaId candidate = 0;
  Checkpoint checkpoint;  // The candidate's last checkpoint. The term-start entry follows it.

  bool operator==(const Ballot&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.term, self.candidate, self.checkpoint); }
};

// Proves who leads ballot.term. Its encoding is the body of the term-start entry.
struct ElectionCertificate {
  Ballot ballot;
  std::vector<ReplicaSignature> votes;

  static auto tie_fields(auto& self) { return std::tie(self.ballot, self.votes); }
};

Bytes encode_vote_statement(std::string_view origin, const Ballot& ballot);
Bytes encode_proposal_statement(std::string_view origin, const Checkpoint& checkpoint);

// Returns the voters. Throws Error(bad_signature) unless every vote is signed with a key of `configuration`,
// and the voters include the candidate and satisfy `is_quorum`.
ReplicaSet verify_votes(const Configuration& configuration, const ElectionCertificate& election,
                        const std::function<bool(ReplicaSet)>& is_quorum);

}  // namespace lemark
