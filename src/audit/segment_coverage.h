#pragma once

#include "audit/findings.h"
#include "history/manifest.h"

namespace lemark {

// Adds the objects that the segments of `directory` within `range` lack to the findings of `ledger`. In an
// archive, an incomplete segment is a problem if no other segment covers its entries and a later one exists,
// unless the disks among `other_directories` hold it and have not finished its upload. An interrupted upload,
// eviction or scrub explains the other cases, which are warnings.
void check_segment_coverage(const std::filesystem::path& directory, IndexRange range,
                            const std::vector<std::filesystem::path>& other_directories,
                            AuditedLedger& ledger);

}  // namespace lemark
