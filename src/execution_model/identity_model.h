#pragma once

#include "execution_model/reference_model.h"

namespace lemark {

constexpr LogIndex no_search = UINT64_MAX;

// The use of a message key or a fingerprint by an entry.
struct IdentityUse {
  NameKey key{};       // The lowest bit of a fingerprint's second word is set if it is weak.
  LogIndex index = 0;  // 0 for a summary of earlier uses, which is not checked.
  uint64_t message_digest = 0;
  // In a summary, these are the index of the last use, and of the last use by another message.
  LogIndex searched_index = no_search;
  LogIndex horizon_index = 0;  // The last entry before the matching horizon.
  bool is_message_key = false;
  bool is_permanent = false;  // It is a message key, or stores a flag key.
};

// Checks that no payment has an entry while its sender may have missed an earlier use of its identity.
class IdentityModel {
 public:
  using Use = IdentityUse;

  explicit IdentityModel(size_t expected_key_count = 0) { keys_.reserve(expected_key_count); }

  // Takes the uses with equal key[0] in ledger order. Throws ModelViolation.
  void check_use(const IdentityUse& use);
  // Returns the summaries from which another model continues after `last_use`.
  std::vector<IdentityUse> summarize_uses(const IdentityUse& last_use) const;

 private:
  struct KeyHistory {
    uint64_t message_digest = 0;
    LogIndex last_index = 0;
    LogIndex other_index = 0;
    bool is_permanent = false;
  };

  void check_collision(const IdentityUse& use, const NameKey& colliding_key) const;

  absl::flat_hash_map<NameKey, KeyHistory> keys_;
};

}  // namespace lemark
