#include "wire/election.h"

#include "common/codec.h"

namespace lemark {

Bytes encode_vote_statement(std::string_view origin, const Ballot& ballot) {
  return encode_fields(std::string_view("lemark/vote/v1"), origin, ballot);
}

Bytes encode_proposal_statement(std::string_view origin, const Checkpoint& checkpoint) {
  return encode_fields(std::string_view("lemark/proposal/v1"), origin, checkpoint);
}

}  // namespace lemark
