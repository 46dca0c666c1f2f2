#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "history/catalog_entry.h"

namespace lemark {

struct CatalogTotals {
  uint64_t segment_count = 0;
  uint64_t unarchived_count = 0;
  uint64_t evicted_count = 0;
  uint64_t resident_bytes = 0;  // Of the segments that are not evicted.
};

// The sealed segments that this replica has checked against the certified tree. Each entry of its file
// carries a MAC under a key that only the replica has, so the host can remove entries but not forge them.
//
// Whenever `page_entry_count` adjacent entries of one level are evicted, one entry of the next level replaces
// them. So the file and the memory hold the resident segments, and fewer than a page of entries per level.
//
// Thread-safe, except that calls of the methods that are not const must not overlap. Only get_gaps,
// get_totals, get_loss_count, estimate_range_created_in and the searches for resident records never read a
// page. The other methods throw Error(unavailable) if they cannot.
class Catalog {
 public:
  // The pages are in the directory "<path>-pages".
  Catalog(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key, size_t page_entry_count,
          std::vector<std::shared_ptr<Archive>> archives = {});

  // True if `range` is that of a record, or overlaps none.
  bool can_put_range(IndexRange range) const;
  // Durably adds or replaces a record. Requires can_put_range.
  void put_record(const SegmentRecord& record);
  // Returns those of `entries`, or of the entries in their pages, that lie within a gap and end by
  // `last_index`.
  CatalogPage select_missing_entries(const CatalogPage& entries, LogIndex last_index) const;
  // Durably adds those of the evicted `entries` that lie within a gap. Returns their number of segments.
  uint64_t insert_entries(const CatalogPage& entries);
  // If a read has found a page absent or edited, makes its range a gap and returns it.
  std::optional<IndexRange> discard_lost_page();
  // The number of discarded pages. It rises together with the change of the gaps.
  uint64_t get_loss_count() const { return loss_count_; }

  // Returns nothing if position >= get_totals().segment_count.
  std::optional<SegmentRecord> find_record_at(uint64_t position) const;
  // Returns the first record that ends at or after `index`.
  std::optional<SegmentRecord> find_record_from(LogIndex index) const;
  // The same, among the records in `state`, which is not `evicted`.
  std::optional<SegmentRecord> find_record_from(LogIndex index, SegmentState state) const;
  // Returns the record that holds `index`, unless it is evicted.
  std::optional<SegmentRecord> find_resident_record(LogIndex index) const;
  // Returns the last record that starts at or before `index`.
  std::optional<SegmentRecord> find_record_through(LogIndex index) const;
  // Returns a range outside of which no record has a transfer created in `created_at`.
  std::optional<IndexRange> find_range_created_in(TimeRange created_at) const;
  // The same, but the range includes each page at its ends whole.
  std::optional<IndexRange> estimate_range_created_in(TimeRange created_at) const;
  // The ranges from index 1 on that no record covers. The last one ends at UINT64_MAX.
  std::vector<IndexRange> get_gaps() const;
  CatalogTotals get_totals() const;

 private:
  using Entries = std::deque<CatalogEntry>;

  void load_file();
  void write_file(const Entries& entries);
  void apply_entry(const CatalogEntry& entry);
  void assign_entries(Entries entries, bool is_loss);
  // Returns the part of `range` in the first gap that does not end before it. It may be empty.
  IndexRange find_missing_part(IndexRange range) const;
  // Durably replaces `count` entries from `position` on.
  void replace_entries(size_t position, size_t count, const CatalogPage& replacements);
  // Replaces the pages that hold `index` by their entries, until one has at most `level`. Returns its
  // position.
  size_t unfold_pages(LogIndex index, uint8_t level);
  bool fold_page(uint8_t level);
  std::shared_ptr<const CatalogPage> read_page(const CatalogEntry& entry) const;
  // Follows `select_entry`, which returns an iterator into a list of entries, from the top to a segment.
  // Returns the last entry that it has selected.
  std::optional<CatalogEntry> descend_pages(const auto& select_entry) const;

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Digest mac_key_;
  const size_t page_entry_count_;
  mutable CatalogPages pages_;
  std::atomic<uint64_t> loss_count_ = 0;
  std::optional<uint64_t> file_size_;  // Unknown if the file is absent, unreadable or half replaced.

  mutable std::mutex mutex_;  // Guards the rest. The writer reads without it.
  Entries entries_;
  mutable std::optional<CatalogEntry> lost_page_;
  std::set<Digest> discarded_page_digests_;
  std::map<LogIndex, LogIndex> gaps_{{1, UINT64_MAX}};
  std::map<SegmentState, std::set<LogIndex>> resident_last_indexes_{{SegmentState::local, {}},
                                                                    {SegmentState::archived, {}}};
  uint64_t resident_bytes_ = 0;
  uint64_t segment_count_ = 0;
};

}  // namespace lemark
