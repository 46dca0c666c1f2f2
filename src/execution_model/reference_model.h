#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "common/error.h"
#include "common/types.h"

namespace lemark {

// An entry whose result breaks the execution rules.
class ModelViolation : public Error {
 public:
  ModelViolation(LogIndex index, std::string_view description)
      : Error(ErrorCode::corrupt_data,
              fmt::format("the execution model finds that entry {} {}", index, description)),
        index_(index) {}
  LogIndex get_index() const { return index_; }

 private:
  LogIndex index_;
};

// Identifies a member's reference, as in the runs of a snapshot, or a currency's account.
using NameKey = std::array<uint64_t, 2>;
NameKey compute_name_key(std::string_view scope, std::string_view name);

struct ReferenceUse {
  NameKey key{};
  LogIndex index = 0;           // 0 for a summary of earlier uses, which is not checked.
  LogIndex original_index = 0;  // It differs from `index` if the ledger rejected the use as a duplicate.
  Timestamp created_at = 0;     // For a checked original, at least its ledger time.
  Timestamp retention_horizon = 0;
};

// Checks that a reference executes exactly once while it is retained.
class ReferenceModel {
 public:
  explicit ReferenceModel(size_t expected_key_count = 0) { references_.reserve(expected_key_count); }

  // Takes the uses of each key in ledger order. Throws ModelViolation.
  void check_use(const ReferenceUse& use);
  // Returns the summaries from which another model continues.
  std::vector<ReferenceUse> summarize_uses(Timestamp retention_horizon) const;

 private:
  struct Reference {
    Timestamp latest_created_at = 0;
    LogIndex original_index = 0;

    auto operator<=>(const Reference&) const = default;
  };

  absl::flat_hash_map<NameKey, Reference> references_;
};

}  // namespace lemark
