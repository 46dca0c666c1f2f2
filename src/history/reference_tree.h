#pragma once

#include "history/segment_store.h"

namespace lemark {

// Narrows the search for a reference to a few ranges of entries, in a logarithmic number of reads.
//
// The entries are divided into spans. A span of level 0 has about the size of a segment, and a span of
// level L has 16 children of level L - 1. For a span of level L >= 1, key tables map each reference to the
// children that hold it. There are 16^(L-1) of them, partitioned by key prefix, so all have a similar size.
// Tables are stored, archived and scrubbed like segments without frames. One that is absent or unreadable
// only widens the search.
class ReferenceTree {
 public:
  // `segments` and `log` must outlive the tree.
  ReferenceTree(FileSystem& file_system, const std::filesystem::path& directory, const Digest& mac_key,
                const HistoryOptions& options, SegmentStore& segments, const LogStore& log);

  // Returns the parts of `range` that may hold `key`, newest first. Thread-safe.
  std::vector<IndexRange> find_candidate_ranges(SearchKey key, IndexRange range);
  // Builds one table that is damaged, or absent with complete inputs. Returns false if there is none.
  // Calls must not overlap.
  bool build_next_table();

  SegmentStore& get_store() { return tables_; }

 private:
  struct TableId;

  IndexRange get_span_range(unsigned level, uint64_t span) const;
  std::optional<SegmentRecord> find_table(TableId id) const;
  // Returns a bit per child of the span that may hold `key`.
  uint32_t find_children(unsigned level, uint64_t span, SearchKey key);
  void collect_ranges(unsigned level, uint64_t span, SearchKey key, IndexRange range,
                      std::vector<IndexRange>& ranges);
  std::optional<TableId> select_next_table() const;
  std::vector<uint64_t> read_segment_entries(uint64_t span);
  std::vector<uint64_t> read_child_entries(TableId id);

  const uint64_t base_block_count_;  // Of a span of level 0.
  SegmentStore& segments_;
  SegmentStore tables_;
};

}  // namespace lemark
