#pragma once

#include <filesystem>

#include "common/bytes.h"

namespace lemark {

struct PruningRequest {
  uint64_t checkpoint_file_number = 0;  // The validator's checkpoint covers the segments below it.
  Bytes signed_permit;                  // Empty from a validator of an earlier release.
  bool has_violation = false;

  bool operator==(const PruningRequest&) const = default;
};

// Removes the covered segments, except the newest `retained_bytes` of them.
void prune_trace(const std::filesystem::path& directory, const PruningRequest& request,
                 uint64_t retained_bytes);

}  // namespace lemark
