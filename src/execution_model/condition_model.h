#pragma once

#include <map>

#include "execution_model/identity_model.h"
#include "execution_model/keyed_leaf.h"

namespace lemark {

constexpr uint64_t model_horizon_entry_count = 4'194'304;

// Checks each transfer's entry against its signed condition and stream, apart from what the models of
// references and identities check. It may start at any leaf, and finds no violation that involves an earlier
// one.
class ConditionModel {
 public:
  explicit ConditionModel(uint64_t horizon_entry_count = model_horizon_entry_count)
      : horizon_entry_count_(horizon_entry_count) {}

  // Takes the leaves in ledger order, and appends the input of IdentityModel to `uses`. Throws
  // ModelViolation.
  void check_leaf(const KeyedLeaf& leaf, std::vector<IdentityUse>& uses);

 private:
  // The least is the least recently used.
  struct StreamUse {
    LogIndex index = 0;
    uint64_t stream_id = 0;
    uint64_t sequence = 0;

    auto operator<=>(const StreamUse&) const = default;
  };
  struct MemberHistory {
    LogIndex last_marker_index = 0;
    bool has_ended_markers = false;
    std::map<uint64_t, std::vector<StreamUse>> stream_sets;
  };

  void check_stream(LogIndex index, const StreamPosition& position, MemberHistory& member) const;
  void check_search(const KeyedLeaf& leaf, LogIndex min_index) const;

  uint64_t horizon_entry_count_;
  std::map<Term, LogIndex> term_starts_;  // It begins at the first leaf.
  Digest previous_commitment_{};          // Identifies the batch of the previous leaf.
  absl::flat_hash_map<std::string, MemberHistory> members_;
};

}  // namespace lemark
