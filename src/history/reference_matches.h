#pragma once

#include "history/reference_filter.h"

namespace lemark {

struct ReferenceName {
  std::string_view member;
  std::string_view reference;
};

// Collects which of many names a transfer through `last_index`, with a time in `created_at`, may have.
// It compares only keys, and computes none while no segment has such a transfer.
class ReferenceMatches {
 public:
  ReferenceMatches(std::span<const ReferenceName> names, TimeRange created_at, LogIndex last_index)
      : names_(names), created_at_(created_at), last_index_(last_index), matches_(names.size()) {}

  // Returns false if that would need an archive, or many reads.
  bool add_sealed_segments(SegmentStore& store, const ReferenceFilter& filter);
  void add_unsealed_segment(const SegmentBuilder& builder);
  void add_all_names() { matches_.assign(names_.size(), true); }
  std::vector<bool> take_matches() { return std::move(matches_); }

 private:
  const std::vector<SearchKey>& get_keys();
  void add_matches(const std::function<bool(SearchKey)>& may_have_key);
  // For the segments of `range`, which the filter lacks.
  bool add_uncovered_segments(SegmentStore& store, IndexRange range);

  const std::span<const ReferenceName> names_;
  const TimeRange created_at_;
  const LogIndex last_index_;
  std::vector<SearchKey> keys_;
  std::vector<bool> matches_;
  size_t uncovered_segment_count_ = 0;
};

}  // namespace lemark
