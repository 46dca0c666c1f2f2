#pragma once

#include "history/manifest.h"
#include "snapshot/snapshot_store.h"

namespace lemark {

// Finds the keys of lost entries in a snapshot's duplicate window. Its runs are sorted by key, so a search by
// index reads all of them. One scan therefore also caches the records for the following imports.
// Not thread-safe.
class WindowKeyReader {
 public:
  // Appends the keys of the records of `range`, which has at most the entries of one import. The cache can
  // extend to `limit_index`. Throws Error(corrupt_data) or Error(io_failure), and never omits a record.
  void append_keys(const PieceStore& pieces, const Snapshot& snapshot, IndexRange range, LogIndex limit_index,
                   std::vector<PermanentKey>& keys);
  // The index of the snapshot that the cache is from, or 0 without a cache.
  LogIndex get_snapshot_index() const { return snapshot_index_; }

 private:
  void scan_runs(const PieceStore& pieces, const Snapshot& snapshot, IndexRange range);

  LogIndex snapshot_index_ = 0;
  IndexRange cached_range_;
  std::vector<ReferenceRecord> records_;  // All those of cached_range_, sorted by index.
};

}  // namespace lemark
