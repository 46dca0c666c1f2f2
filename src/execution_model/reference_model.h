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

// A summary omits a permanent key after this many entries, which bounds an audit's temporary files.
constexpr uint64_t remembered_entry_count = uint64_t{1} << 26;

// The frames whose uses of a reference count: each includes the previous.
enum class KeyScope : uint8_t { none, version_4_frames, all_frames };

enum class UseKind : uint8_t {
  entry,
  declared_duplicate,  // An entry whose original_index is its duplicate_of.
  // A frame of version 4 also reads the record of an earlier frame under the exact spelling, which may be in
  // another partition. So such a transfer has two uses, and a duplicate's original is not checked.
  absent_spelling,
  duplicate_spelling,
};

struct ReferenceUse {
  NameKey key{};
  LogIndex index = 0;           // 0 for a summary of earlier uses, which is not checked.
  LogIndex original_index = 0;  // It differs from `index` if the ledger rejected the use as a duplicate.
  Timestamp created_at = 0;     // For an original with a check_time, at least its ledger time.
  Timestamp retention_horizon = 0;
  Timestamp final_horizon = 0;
  UseKind kind = UseKind::entry;
  KeyScope forbidden_scope = KeyScope::none;  // An expired use in these frames forbids this one.
  bool forbids_retained_use = false;
  bool is_in_version_4_frame = false;
  bool forbids_reuse = false;  // No later transfer may execute under the reference.
};

// The entries of a key import that lacks keys, inclusive. Their references are permanent only while retained.
using LostKeyRange = std::pair<LogIndex, LogIndex>;

// Checks that a reference executes exactly once while it is retained, and a permanent one only once.
class ReferenceModel {
 public:
  using Use = ReferenceUse;

  explicit ReferenceModel(size_t expected_key_count = 0) { references_.reserve(expected_key_count); }

  void add_lost_key_range(LostKeyRange range) { lost_key_ranges_.push_back(range); }
  // Takes the uses of each key in ledger order. Throws ModelViolation.
  void check_use(const ReferenceUse& use);
  // Returns the summaries from which another model continues after `last_use`.
  std::vector<ReferenceUse> summarize_uses(const ReferenceUse& last_use) const;

 private:
  struct Record {
    Timestamp latest_created_at = 0;
    LogIndex original_index = 0;

    auto operator<=>(const Record&) const = default;
  };
  struct Reference {
    Record record;
    // A declared duplicate has a record only if the reference has no use, which may precede the model's
    // start.
    bool may_lack_record = false;
    bool is_in_version_4_frame = false;
    bool forbids_reuse = false;
  };

  absl::flat_hash_map<NameKey, Reference> references_;
  std::vector<LostKeyRange> lost_key_ranges_;
};

}  // namespace lemark
