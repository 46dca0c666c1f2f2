#pragma once

#include <climits>
#include <set>

#include "history/segment_store.h"

namespace lemark {

// A range of entries that may hold a reference.
struct ReferenceCandidate {
  IndexRange range;
  bool is_block = false;  // A table names this block. Otherwise no table covers the range.
};

// A part of a search for many keys.
struct KeySearchPart {
  unsigned level = 0;  // Of the one table that covers the part, or 0 if its segments must be read.
  IndexRange range;
  std::span<const SearchKey> keys;  // Sorted.
};

// Finds the blocks that hold a reference or a payment key, with one read for each of a few large spans of the
// history.
//
// The entries are divided into spans. A span of level 0 has about the size of a segment, and a span of
// level L has 16 children of level L - 1. For a span of level L >= 1, key tables map each reference to its
// block. There are 16^(L-1) of them, partitioned by key prefix, so all have a similar size. An entry omits
// that prefix, which leaves as many more bits for the block number.
//
// Tables are stored, archived and scrubbed like segments without frames. If one is absent or unreadable,
// the search uses the span's children.
class ReferenceTree {
 public:
  // Returns true to end the search.
  using CandidateVisitor = std::function<bool(const ReferenceCandidate&)>;

  // `segments` and `log` must outlive the tree.
  ReferenceTree(FileSystem& file_system, const std::filesystem::path& directory, const Digest& mac_key,
                const HistoryOptions& options, SegmentStore& segments, const LogStore& log);

  // Visits the parts of `range` that may hold `key`, in index order or in reverse. Returns true if
  // `visit_candidate` has ended the search. Thread-safe.
  bool visit_candidates(SearchKey key, IndexRange range, bool is_forward,
                        const CandidateVisitor& visit_candidate);
  // Returns the longest suffix of `range` that one table or one segment covers.
  IndexRange find_last_part(IndexRange range) const;
  // Divides a search for the sorted `keys` in `range` among the fewest tables below `end_level`.
  std::vector<KeySearchPart> split_search(std::span<const SearchKey> keys, IndexRange range,
                                          unsigned end_level = UINT_MAX) const;
  // `part` has a table. Throws an Error if that is unavailable. The result may have blocks outside the range.
  std::vector<KeyHit> search_table(const KeySearchPart& part);
  // Builds one table that is damaged, or absent with complete inputs. Returns false if there is none.
  // Calls must not overlap.
  bool build_next_table();

  // The last entry that the tables of `record` cover. It is that of one table, or of a catalog page of them.
  LogIndex get_last_covered_index(const SegmentRecord& record) const;

  SegmentStore& get_store() { return tables_; }
  // Trees with equal IDs build equal tables.
  Bytes get_format_id() const;

 private:
  struct TableId;
  struct Search;

  uint64_t get_span_block_count(unsigned level) const;
  uint64_t get_span_number(unsigned level, LogIndex index) const;
  IndexRange get_span_range(unsigned level, uint64_t span) const;
  // True if `range` is searched in its segments, without a table.
  bool is_short_range(IndexRange range) const;
  std::optional<SegmentRecord> find_table(TableId id) const;
  bool has_tables(unsigned level, uint64_t span) const;
  // Returns the blocks of the span that may hold `key`, in order, or nothing if its table is unavailable.
  std::optional<std::vector<uint64_t>> find_blocks(unsigned level, uint64_t span, SearchKey key);
  bool visit_spans(unsigned level, IndexRange range, const Search& search);
  bool visit_span(unsigned level, uint64_t span, IndexRange range, const Search& search);
  bool has_inputs(TableId id) const;
  std::optional<TableId> select_next_table() const;
  // Both stop early once the result exceeds max_table_entry_count_.
  std::vector<uint64_t> read_segment_entries(uint64_t span);
  std::vector<uint64_t> read_child_entries(TableId id);

  const uint64_t base_block_count_;  // Of a span of level 0.
  const size_t max_table_entry_count_;
  SegmentStore& segments_;
  SegmentStore tables_;
  // The level and number of each span whose table would exceed max_table_entry_count_. Only markers, or
  // references that were chosen for their hash, cause that. A search then uses the span's children.
  std::set<std::pair<unsigned, uint64_t>> oversized_spans_;
};

}  // namespace lemark
