#pragma once

#include "common/temporary_directory.h"
#include "execution_model/identity_model.h"

namespace lemark {

// Applies a ReferenceModel or an IdentityModel to more keys than fit in memory. It appends each use to one of
// several temporary files by its key, and checks and summarizes a file whenever that has doubled in size.
template <typename Model>
class ModelPartitions {
 public:
  using Use = typename Model::Use;
  static constexpr size_t partition_count = 256;

  // Only for a ReferenceModel. Call it before the uses that follow the import.
  void add_lost_key_range(LostKeyRange range) {
    const bool is_adjacent = !lost_key_ranges_.empty() && lost_key_ranges_.back().second + 1 == range.first;
    (is_adjacent ? lost_key_ranges_.back() : lost_key_ranges_.emplace_back(range)).second = range.second;
  }
  // Throws the ModelViolation of this or an earlier use.
  void add_use(const Use& use);
  // Call it for each partition after the last use. Different partitions may be checked at once.
  Model check_partition(size_t number) const;

 private:
  struct Partition {
    std::vector<Use> buffer;
    uint64_t stored_count = 0;
    uint64_t summary_count = 0;  // The stored_count after the last check.
  };

  std::filesystem::path get_path(size_t number) const;
  void store_uses(size_t number, const std::vector<Use>& uses);

  TemporaryDirectory directory_;
  std::array<Partition, partition_count> partitions_;
  std::vector<LostKeyRange> lost_key_ranges_;
};

}  // namespace lemark
