#pragma once

#include <filesystem>

#include "common/bytes.h"

namespace lemark {

struct PruningRequest {
  uint64_t checkpoint_file_number = 0;  // The validator's checkpoint covers the segments below it.
  Bytes signed_permit;                  // Empty from a validator of an earlier release.
  bool has_violation = false;           // Whether that checkpoint holds one.
  bool is_disk_low = false;             // No covered segment is retained then.

  bool operator==(const PruningRequest&) const = default;
};

struct TraceRetention {
  // Of the covered segments, the newest are kept up to this size.
  uint64_t retained_bytes = 0;
  // After a violation, segments are removed only while the disk has less space available than this.
  uint64_t min_available_bytes = 0;
};

// Removes covered segments, oldest first. One bad replica must not fill every disk, so that goes on after a
// violation. The first request with one links all segments into the evidence directory, which is never
// pruned.
void prune_trace(const std::filesystem::path& directory, const PruningRequest& request,
                 const TraceRetention& retention);

}  // namespace lemark
