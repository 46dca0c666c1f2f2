#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <string>

#include "ledger/reference_record.h"

namespace lemark {

// The references of recent frames that are not normalised, with any result. Execution does not depend on
// them: they cover the time until an origin's spelling index has those frames.
class RecentVariants {
 public:
  explicit RecentVariants(LogIndex base_index = 0) : base_index_(base_index) {}

  // `index` is the first of the frame.
  void add_variant(std::string_view member, const RecordKey& normalized_key, LogIndex index) {
    variants_[std::string(member)].emplace(normalized_key, index);
  }
  bool has_member(std::string_view member) const { return variants_.contains(member); }

  bool has_variant_after(std::string_view member, std::string_view reference, LogIndex index) const {
    const auto entry = variants_.find(member);
    if (entry == variants_.end()) return false;
    const RecordKey key = compute_identity_key(member, reference);
    const auto variant = entry->second.upper_bound({key, index});
    return variant != entry->second.end() && variant->first == key;
  }

  // Every variant after this index is present.
  LogIndex get_base_index() const { return base_index_; }
  void remove_through(LogIndex last_index) {
    remove_if([&](LogIndex index) {
      if (index <= last_index) base_index_ = std::max(base_index_, index);
      return index <= last_index;
    });
  }
  void remove_after(LogIndex last_index) {
    remove_if([&](LogIndex index) { return index > last_index; });
  }

 private:
  void remove_if(const auto& is_removed) {
    for (auto& [member, variants] : variants_) {
      absl::erase_if(variants, [&](const auto& variant) { return is_removed(variant.second); });
    }
    std::erase_if(variants_, [](const auto& entry) { return entry.second.empty(); });
  }

  LogIndex base_index_;
  std::map<std::string, absl::btree_set<std::pair<RecordKey, LogIndex>>, std::less<>>
      variants_;  // By member.
};

}  // namespace lemark
