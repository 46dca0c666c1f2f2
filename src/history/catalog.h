#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "history/manifest.h"
#include "io/file_system.h"

namespace lemark {

enum class SegmentState : uint8_t {
  local = 0,     // Not yet verified in the archives.
  archived = 1,  // Verified in the archives, and still on the local disk.
  evicted = 2,   // Only in the archives.
};

struct SegmentRecord {
  IndexRange range;
  TimeRange created_at;
  Extent manifest;
  uint64_t stored_bytes = 0;  // Of all three objects.
  SegmentState state = SegmentState::local;

  static auto tie_fields(auto& self) {
    return std::tie(self.range, self.created_at, self.manifest, self.stored_bytes, self.state);
  }
};

struct CatalogTotals {
  uint64_t segment_count = 0;
  uint64_t unarchived_count = 0;
  uint64_t evicted_count = 0;
  uint64_t resident_bytes = 0;  // Of the segments that are not evicted.
};

// The sealed segments that this replica has checked against the certified tree. Each record carries a
// MAC under a key that only the replica has, so the host can remove records but not forge them.
// Thread-safe, except that calls of put_record must not overlap.
class Catalog {
 public:
  Catalog(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key);

  // True if `range` is that of a record, or overlaps none.
  bool can_put_range(IndexRange range) const;
  // Durably adds or replaces a record. Requires can_put_range.
  void put_record(const SegmentRecord& record);

  // Requires position < get_totals().segment_count.
  SegmentRecord get_record_at(size_t position) const;
  // Returns the first record that ends at or after `index`.
  std::optional<SegmentRecord> find_record_from(LogIndex index) const;
  // The same, among the records in `state`, which is not `evicted`.
  std::optional<SegmentRecord> find_record_from(LogIndex index, SegmentState state) const;
  // Returns a range outside of which no record has a transfer created in `created_at`.
  std::optional<IndexRange> find_range_created_in(TimeRange created_at) const;
  // Returns the records that overlap `range`, newest first.
  std::vector<SegmentRecord> find_records_in(IndexRange range) const;
  // The ranges from index 1 on that no record covers. The last one ends at UINT64_MAX.
  std::vector<IndexRange> get_gaps() const;
  CatalogTotals get_totals() const;

 private:
  struct Entry {
    SegmentRecord record;
    // Both are monotonic, so that a search by time is a binary search.
    Timestamp prefix_max_time = 0;
    Timestamp suffix_min_time = UINT64_MAX;
  };

  size_t find_position(LogIndex index) const;
  void apply_record(const SegmentRecord& record);
  void insert_entry(size_t position, const SegmentRecord& record);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Digest mac_key_;
  uint64_t file_size_ = 0;

  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  std::map<LogIndex, LogIndex> gaps_{{1, UINT64_MAX}};
  std::map<SegmentState, std::set<LogIndex>> resident_last_indexes_{{SegmentState::local, {}},
                                                                    {SegmentState::archived, {}}};
  uint64_t resident_bytes_ = 0;
};

}  // namespace lemark
