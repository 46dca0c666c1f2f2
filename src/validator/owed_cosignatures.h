#pragma once

#include <vector>

#include "validator/report.h"

namespace lemark {

// A co-signature that another replica has counted while its signer was silent.
struct OwedCosignature {
  EntryId checkpoint;
  ReplicaStep counting_step;
  ReplicaId charged_replica = 0;  // If the signer's trace lacks the co-signature.
  bool is_found = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.checkpoint, self.counting_step, self.charged_replica, self.is_found);
  }
};

// The co-signatures that one replica's trace must show once it streams again.
class OwedCosignatures {
 public:
  // Beyond this count, a further checkpoint replaces the highest one.
  static constexpr size_t max_count = 16'384;

  void add_cosignature(const OwedCosignature& cosignature) {
    if (find_cosignature(cosignature.checkpoint) != nullptr) return;
    if (cosignatures_.size() == max_count) cosignatures_.pop_back();
    cosignatures_.insert(find_lower_bound(cosignature.checkpoint), cosignature);
  }
  void mark_found(EntryId checkpoint) {
    if (OwedCosignature* cosignature = find_cosignature(checkpoint)) cosignature->is_found = true;
  }
  void remove_cosignatures(auto is_removed) {
    std::erase_if(cosignatures_, [&](const OwedCosignature& owed) { return is_removed(owed.checkpoint); });
  }
  // Returns nullptr if all were found.
  const OwedCosignature* find_missing() const {
    const auto missing = std::ranges::find(cosignatures_, false, &OwedCosignature::is_found);
    return missing == cosignatures_.end() ? nullptr : &*missing;
  }
  bool is_empty() const { return cosignatures_.empty(); }

  static auto tie_fields(auto& self) { return std::tie(self.cosignatures_); }

 private:
  std::vector<OwedCosignature>::iterator find_lower_bound(EntryId checkpoint) {
    return std::ranges::lower_bound(cosignatures_, checkpoint, {}, &OwedCosignature::checkpoint);
  }
  OwedCosignature* find_cosignature(EntryId checkpoint) {
    const auto found = find_lower_bound(checkpoint);
    return found != cosignatures_.end() && found->checkpoint == checkpoint ? &*found : nullptr;
  }

  std::vector<OwedCosignature> cosignatures_;  // Ascending by checkpoint.
};

}  // namespace lemark
