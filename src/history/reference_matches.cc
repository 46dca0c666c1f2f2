#include "history/reference_matches.h"

#include <algorithm>
#include <bitset>

namespace lemark {
namespace {

// Each costs a read of about 8 KiB per key.
constexpr size_t max_uncovered_segment_count = 16;

}  // namespace

const std::vector<SearchKey>& ReferenceMatches::get_keys() {
  for (const auto& [member, reference] : names_.subspan(keys_.size()))
    keys_.push_back(compute_reference_key(member, reference));
  return keys_;
}

void ReferenceMatches::add_matches(const std::function<bool(SearchKey)>& may_have_key) {
  const std::vector<SearchKey>& keys = get_keys();
  for (size_t index = 0; index < keys.size(); ++index)
    matches_[index] = matches_[index] || may_have_key(keys[index]);
}

// This runs on the threads that verify frames, so it reads no catalog page, which may be in a hung archive.
bool ReferenceMatches::add_sealed_segments(SegmentStore& store, const ReferenceFilter& filter) try {
  const std::optional<IndexRange> created_range = store.get_catalog().estimate_range_created_in(created_at_);
  if (!created_range || created_range->first_index > last_index_) return true;
  const ReferenceFilter::Runs runs = filter.get_runs();
  for (const IndexRange range : subtract_runs(intersect_ranges(*created_range, {1, last_index_}), runs)) {
    if (!add_uncovered_segments(store, range)) return false;
  }
  for (const auto& run : runs) {
    const KeyRunSummary& summary = run->get_summary();
    if (summary.range.first_index <= last_index_ && summary.created_at.overlaps_range(created_at_))
      add_matches([&](SearchKey key) { return filter.may_have_key(run, key); });
  }
  return true;
} catch (const Error&) {
  return false;
}

bool ReferenceMatches::add_uncovered_segments(SegmentStore& store, IndexRange range) {
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    const auto record = store.get_catalog().find_resident_record(index);
    if (!record || ++uncovered_segment_count_ > max_uncovered_segment_count) return false;
    const auto segment = store.open_reader(*record);
    add_matches([&](SearchKey key) { return !segment->find_key_ranges(key).empty(); });
    index = record->range.last_index + 1;
  }
  return true;
}

// One pass serves all keys. Few entries have the prefix of any key, so few are searched.
void ReferenceMatches::add_unsealed_segment(const SegmentBuilder& builder) {
  if (builder.get_first_index() > last_index_ || !builder.get_created_at_range().overlaps_range(created_at_))
    return;
  constexpr unsigned prefix_shift = 48;
  std::bitset<size_t{1} << (64 - prefix_shift)> prefixes;
  for (const SearchKey key : get_keys()) prefixes.set(key >> prefix_shift);
  std::vector<SearchKey> candidates;
  builder.visit_key_entries([&](uint64_t entry) {
    if (prefixes[entry >> prefix_shift]) candidates.push_back(entry & ~key_value_mask);
  });
  std::ranges::sort(candidates);
  add_matches([&](SearchKey key) { return std::ranges::binary_search(candidates, key); });
}

}  // namespace lemark
