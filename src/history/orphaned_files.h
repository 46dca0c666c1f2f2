#pragma once

#include "history/segment_store.h"

namespace lemark {

// A restore over existing files leaves segments that the catalog has replaced or evicted, and that no repair
// reaches. Removes their manifests and indexes, and appends ".orphaned" to the names of their frames.
// Requires that no other thread evicts or adopts a segment of `store`.
void remove_orphaned_files(FileSystem& file_system, SegmentStore& store);

}  // namespace lemark
