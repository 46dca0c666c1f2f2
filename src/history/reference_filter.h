#pragma once

#include <list>

#include "history/key_run.h"
#include "history/segment_store.h"

namespace lemark {

// The reference keys of all sealed segments, on the local disk, so that an unused reference is recognised
// without an archive. Each segment becomes a KeyRun, and adjacent runs of similar size are merged.
//
// It is only a cache. A range without a readable run counts as holding every key, until it is built again.
// Const methods are thread-safe. Calls of the others must not overlap.
class ReferenceFilter {
 public:
  using Runs = std::vector<std::shared_ptr<const KeyRun>>;  // Disjoint, and in index order.

  ReferenceFilter(FileSystem& file_system, std::filesystem::path directory, const Digest& mac_key);
  ~ReferenceFilter();
  ReferenceFilter(const ReferenceFilter&) = delete;
  ReferenceFilter& operator=(const ReferenceFilter&) = delete;

  Runs get_runs() const;
  // Discards `run` if it is unreadable.
  bool may_have_key(const std::shared_ptr<const KeyRun>& run, SearchKey key) const;
  // Returns, in index order, the parts of `range` that may hold `key`.
  std::vector<IndexRange> find_candidate_ranges(SearchKey key, IndexRange range) const;

  // Returns the newest sealed segment that has an entry outside the runs.
  std::optional<SegmentRecord> find_uncovered_segment(const Catalog& catalog) const;
  void add_segment(SegmentStore& store, const SegmentRecord& record);
  // `entries` are key table entries that include every reference of `range`, which is outside the runs.
  void add_run(IndexRange range, TimeRange created_at, std::vector<uint64_t> entries);
  // Merges a bounded number of keys. Returns false if no runs need merging.
  bool advance_merge();

 private:
  struct Merge;

  void load_runs();
  std::filesystem::path get_run_path(IndexRange range, std::string_view suffix = "") const;
  KeyRunWriter create_writer(const KeyRunSummary& summary);
  // Completes the file of `writer`, and replaces the runs inside its range.
  void publish_run(KeyRunWriter& writer);
  void start_merge();

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const Digest mac_key_;
  std::list<Merge> merges_;  // In progress, the smallest first.

  mutable std::mutex mutex_;
  mutable Runs runs_;
};

// Returns, in index order, the parts of `range` that are outside `runs`.
std::vector<IndexRange> subtract_runs(IndexRange range, const ReferenceFilter::Runs& runs);

}  // namespace lemark
