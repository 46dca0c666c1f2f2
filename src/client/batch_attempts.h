#pragma once

#include <algorithm>
#include <mutex>
#include <set>
#include <vector>

#include "receipt/leaf.h"

namespace lemark {

// The attempts to send one batch. It decides is_replay, since the library's own retry is no replay to the
// caller. Each attempt has a random salt, so a leaf's signature commitment proves who created it.
// Thread-safe.
class BatchAttempts {
 public:
  void add_attempt(const Digest& signature_commitment) {
    const std::lock_guard lock(mutex_);
    commitments_.push_back(signature_commitment);
  }

  // Returns is_replay for an answer with the transfer `leaf`. Of the answers with an entry that one of these
  // attempts has created, only the first is no replay.
  bool resolve_replay(const Leaf& leaf) {
    const std::lock_guard lock(mutex_);
    const LogIndex index = leaf.id.index;
    const auto has_index = [&](const Claim& claim) {
      return claim.first_index <= index && index < claim.end_index;
    };
    const auto& body = std::get<TransferBody>(leaf.body);
    if (std::ranges::count(commitments_, body.signature_commitment) == 0 ||
        std::ranges::any_of(claims_, has_index))
      return true;
    // A final leaf has the commitment of its opening event, and no other payment has their reference.
    if (body.result.outcome != Outcome::duplicate && opened_references_.contains(body.fields.reference))
      return true;
    if (is_opening_event(leaf)) opened_references_.emplace(body.fields.reference);
    if (claims_.empty() || claims_.back().end_index != index) claims_.push_back({index, index});
    ++claims_.back().end_index;
    return false;
  }

 private:
  struct Claim {
    LogIndex first_index = 0;
    LogIndex end_index = 0;
  };

  std::mutex mutex_;
  std::vector<Digest> commitments_;
  std::vector<Claim> claims_;                             // The entries that were answered without is_replay.
  std::set<std::string, std::less<>> opened_references_;  // Of those that are opening events.
};

}  // namespace lemark
