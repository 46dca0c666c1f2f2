#pragma once

#include <algorithm>
#include <vector>

#include "receipt/leaf.h"

namespace lemark {

// The attempts to send one batch. It decides is_replay, since the library's own retry is no replay to the
// caller. Not thread-safe.
class BatchAttempts {
 public:
  void add_attempt(const Digest& signature_commitment) { commitments_.push_back(signature_commitment); }
  // Records that the attempts so far, if any, can have executed without an answer that says so.
  void mark_unanswered() { has_unanswered_attempt_ = !commitments_.empty(); }
  // Records an entry that a replica has reported without is_replay, but that is no answer yet.
  void add_executed_entry(LogIndex index) { executed_indexes_.push_back(index); }

  // Returns is_replay for an answer with the transfer `leaf`. Of the answers with an entry that one of these
  // attempts has executed, only the first is no replay.
  bool resolve_replay(const Leaf& leaf, bool is_reported_as_replay) {
    const LogIndex index = leaf.id.index;
    if (is_reported_as_replay && (!has_executed(leaf) || is_claimed(index))) return true;
    if (claims_.empty() || claims_.back().end_index != index) claims_.push_back({index, index});
    ++claims_.back().end_index;
    return false;
  }

 private:
  struct Claim {
    LogIndex first_index = 0;
    LogIndex end_index = 0;
  };

  // An earlier call can have signed an identical batch, so the answer to the only attempt decides.
  bool has_executed(const Leaf& leaf) const {
    if (std::ranges::count(executed_indexes_, leaf.id.index) > 0) return true;
    return has_unanswered_attempt_ &&
           std::ranges::count(commitments_, std::get<TransferBody>(leaf.body).signature_commitment) > 0;
  }
  bool is_claimed(LogIndex index) const {
    return std::ranges::any_of(
        claims_, [&](const Claim& claim) { return claim.first_index <= index && index < claim.end_index; });
  }

  std::vector<Digest> commitments_;
  std::vector<LogIndex> executed_indexes_;  // The entries of add_executed_entry.
  std::vector<Claim> claims_;               // The entries that were answered without is_replay.
  bool has_unanswered_attempt_ = false;
};

}  // namespace lemark
