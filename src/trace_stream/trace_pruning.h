#pragma once

#include <filesystem>

#include "common/bytes.h"

namespace lemark {

struct PruningRequest {
  uint64_t checkpoint_file_number = 0;  // The validator's checkpoint covers the segments below it.
  Bytes signed_permit;                  // Empty from a validator of an earlier release.
  uint64_t violation_id = 0;            // Of the latest violation in that checkpoint, or 0 for none.

  bool operator==(const PruningRequest&) const = default;
};

// Removes the covered segments, except the newest `retained_bytes` of them. Before the first removal after a
// violation, links all segments into the subdirectory evidence-<violation_id>.
void prune_trace(const std::filesystem::path& directory, const PruningRequest& request,
                 uint64_t retained_bytes);

}  // namespace lemark
