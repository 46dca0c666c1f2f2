#pragma once

#include "history/history.h"

namespace lemark {

struct ArchivedAnchor {
  LogIndex last_index = 0;  // Of the segment that `anchor` proves.
  SegmentAnchor anchor;
};

// The backfill verifies a segment against its successor, so a lost one would hide all earlier ones.
// Returns the last archived segment that ends within `range` but before its end, whose last frame is
// readable, and whose own certificate is valid in `configurations`. Blocks, and throws an Error if a listing
// fails.
std::optional<ArchivedAnchor> find_archived_anchor(const History& history,
                                                   const ConfigurationHistory& configurations,
                                                   IndexRange range);

}  // namespace lemark
