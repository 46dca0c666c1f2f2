#include "history/lost_ranges.h"

#include <algorithm>
#include <set>

#include "common/codec.h"

namespace lemark {
namespace {

void merge_range(IndexRange range, std::vector<IndexRange>& ranges) {
  std::erase_if(ranges, [&](IndexRange other) {
    if (other.last_index + 1 < range.first_index || range.last_index + 1 < other.first_index) return false;
    range = {std::min(range.first_index, other.first_index), std::max(range.last_index, other.last_index)};
    return true;
  });
  ranges.insert(std::ranges::lower_bound(ranges, range.first_index, {}, &IndexRange::first_index), range);
}

std::optional<IndexRange> find_overlapping_range(const std::vector<IndexRange>& ranges, IndexRange range) {
  const auto found = std::ranges::lower_bound(ranges, range.first_index, {}, &IndexRange::last_index);
  return found != ranges.end() && found->first_index <= range.last_index ? std::optional(*found)
                                                                         : std::nullopt;
}

bool is_within_range(IndexRange range, const std::optional<IndexRange>& outer_range) {
  return outer_range && intersect_ranges(range, *outer_range) == range;
}

}  // namespace

SegmentAnchor extract_anchor(const SegmentManifest& manifest) {
  SegmentAnchor anchor{manifest.certificate};
  append_covering_nodes(make_manifest_node_reader(manifest), manifest.range.last_index + 1,
                        manifest.certificate.checkpoint.get_tree_size(), anchor.nodes);
  std::ranges::sort(anchor.nodes);
  return anchor;
}

std::vector<IndexRange> subtract_ranges(const std::vector<IndexRange>& ranges,
                                        const std::vector<IndexRange>& excluded_ranges) {
  std::vector<IndexRange> parts;
  for (IndexRange range : ranges) {
    for (const IndexRange excluded : excluded_ranges) {
      if (excluded.last_index < range.first_index || excluded.first_index > range.last_index) continue;
      if (excluded.first_index > range.first_index)
        parts.push_back({range.first_index, excluded.first_index - 1});
      range.first_index = excluded.last_index + 1;
    }
    if (range.first_index <= range.last_index) parts.push_back(range);
  }
  return parts;
}

void LostRanges::load_signed_ranges(const std::vector<Recovery>& recoveries) {
  for (const Recovery& recovery : recoveries) {
    for (const LostRange& range : recovery.lost_ranges) {
      merge_range({range.first_index, range.last_index}, signed_ranges_);
      copied_ranges_.push_back({range.missing_index + 1, range.last_index});
      // Without an anchor, the backfill stops at the range.
      describe_failure(
          [&] { anchors_.emplace(range.first_index - 1, decode_value<SegmentAnchor>(range.anchor)); });
    }
  }
}

bool LostRanges::overlaps_signed_range(IndexRange range) const {
  return find_overlapping_range(signed_ranges_, range).has_value();
}

bool LostRanges::is_signed(IndexRange range) const {
  return is_within_range(range, find_overlapping_range(signed_ranges_, range));
}

const SegmentAnchor* LostRanges::find_anchor(LogIndex last_index) const {
  const std::lock_guard lock(mutex_);
  const auto anchor = anchors_.find(last_index);
  return anchor == anchors_.end() ? nullptr : &anchor->second;
}

std::optional<LogIndex> LostRanges::find_missing_index(LogIndex index) const {
  const auto range =
      std::ranges::find_if(copied_ranges_, [&](IndexRange copied) { return copied.contains_index(index); });
  return range == copied_ranges_.end() ? std::nullopt : std::optional(range->first_index - 1);
}

bool LostRanges::is_anchor_checkpoint(const Checkpoint& checkpoint) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      anchors_, [&](const auto& entry) { return entry.second.certificate.checkpoint == checkpoint; });
}

std::vector<IndexRange> LostRanges::split_ranges(const std::vector<IndexRange>& ranges) const {
  const std::lock_guard lock(mutex_);
  std::set<LogIndex> last_indexes;
  for (const IndexRange range : signed_ranges_) last_indexes.insert(range.last_index);
  for (const auto& entry : anchors_) last_indexes.insert(entry.first);
  std::vector<IndexRange> parts;
  for (IndexRange range : ranges) {
    for (const LogIndex last_index : last_indexes) {
      if (last_index >= range.first_index && last_index < range.last_index)
        parts.push_back({std::exchange(range.first_index, last_index + 1), last_index});
    }
    parts.push_back(range);
  }
  return parts;
}

void LostRanges::add_anchor(LogIndex last_index, SegmentAnchor anchor) {
  const std::lock_guard lock(mutex_);
  anchors_.try_emplace(last_index, std::move(anchor));
}

void LostRanges::abandon_range(IndexRange range) {
  LEMARK_CHECK(is_signed(range), "governors have not signed the loss of entries {} to {}", range.first_index,
               range.last_index);
  const std::lock_guard lock(mutex_);
  merge_range(range, abandoned_ranges_);
}

void LostRanges::reset_abandoned_ranges() {
  const std::lock_guard lock(mutex_);
  abandoned_ranges_.clear();
}

std::vector<IndexRange> LostRanges::list_abandoned_ranges() const {
  const std::lock_guard lock(mutex_);
  return abandoned_ranges_;
}

std::optional<IndexRange> LostRanges::find_abandoned_range(IndexRange range) const {
  if (signed_ranges_.empty()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return find_overlapping_range(abandoned_ranges_, range);
}

bool LostRanges::is_abandoned(IndexRange range) const {
  return is_within_range(range, find_abandoned_range(range));
}

}  // namespace lemark
