#include "history/reference_finder.h"

#include <algorithm>

#include "api/reference.h"
#include "common/error.h"

namespace lemark {
namespace {

constexpr size_t max_searched_segment_count = 4096;
// Ten years have at most 15 tables in each of 6 levels, and 16 further segments.
constexpr size_t max_parallel_part_count = 128;
// A table names several blocks after a hash collision or a rejected duplicate.
constexpr size_t max_parallel_block_count = 8;

}  // namespace

LogIndex ReferenceFinder::compute_covered_index() {
  std::ranges::sort(covered_ranges_, {}, &IndexRange::first_index);
  LogIndex covered_index = 0;
  for (const IndexRange range : covered_ranges_) {
    if (range.first_index <= covered_index + 1) covered_index = std::max(covered_index, range.last_index);
  }
  return covered_index;
}

bool ReferenceFinder::search_segment(SegmentReader& segment) {
  return search_segment(segment, covered_ranges_.emplace_back(segment.get_range()));
}

bool ReferenceFinder::search_sealed_segments(SegmentStore& store, ReferenceTree& tree) {
  const LogIndex last_sealed_index = store.get_catalog().get_gaps().back().first_index - 1;
  IndexRange range = store.get_catalog().find_range_created_in(search_.created_at).value_or(IndexRange{1, 0});
  exclude_range({1, range.first_index - 1});
  exclude_range({range.last_index + 1, last_sealed_index});
  if (search_.is_forward()) return range.get_entry_count() > 0 && search_forward(store, tree, range);
  while (range.get_entry_count() > 0) {
    if (search_last_parts(store, tree, range)) return true;
  }
  return false;
}

// A date usually ends the search in its first tables. A first use is as likely in any part, so all are read
// at once.
bool ReferenceFinder::search_forward(SegmentStore& store, ReferenceTree& tree, IndexRange range) {
  std::vector<IndexRange> parts;
  while (search_.created_at.min_time == 0 && range.get_entry_count() > 0 &&
         parts.size() < max_parallel_part_count)
    range.last_index = parts.emplace_back(tree.find_last_part(range)).first_index - 1;
  if (range.get_entry_count() > 0) parts.push_back(range);
  return search_parts(store, parts.size(), [&](ReferenceFinder& finder, size_t index) {
    return finder.search_range(store, tree, parts[parts.size() - 1 - index]);
  });
}

bool ReferenceFinder::search_range(SegmentStore& store, ReferenceTree& tree, IndexRange range) {
  covered_ranges_.push_back(range);
  std::vector<ReferenceCandidate> pending_candidates;
  const auto search_pending = [&] {
    const auto candidates = std::exchange(pending_candidates, {});
    return search_parts(store, candidates.size(), [&](ReferenceFinder& finder, size_t index) {
      return finder.search_candidate(store, candidates[index]);
    });
  };
  const auto visit_candidate = [&](const ReferenceCandidate& candidate) {
    pending_candidates.push_back(candidate);
    const bool is_deferred =
        !search_.is_forward() && candidate.is_block && pending_candidates.size() < max_parallel_block_count;
    return !is_deferred && search_pending();
  };
  return tree.visit_candidates(key_, range, search_.is_forward(), visit_candidate) || search_pending();
}

bool ReferenceFinder::search_last_parts(SegmentStore& store, ReferenceTree& tree, IndexRange& range) {
  std::vector<IndexRange> parts;
  while (range.get_entry_count() > 0 && parts.size() < max_parallel_part_count)
    range.last_index = parts.emplace_back(tree.find_last_part(range)).first_index - 1;
  return search_parts(store, parts.size(), [&](ReferenceFinder& finder, size_t index) {
    return finder.search_range(store, tree, parts[index]);
  });
}

bool ReferenceFinder::search_parts(SegmentStore& store, size_t part_count, const PartSearch& search_part) {
  std::vector finders(part_count, ReferenceFinder(search_, key_, run_loop_));
  std::vector<Result<bool>> outcomes(part_count);
  const LoopBody run_search = [&](size_t index) {
    finders[index].searched_segment_count_ = searched_segment_count_;
    outcomes[index] = capture_error([&] { return search_part(finders[index], index); });
  };
  const bool is_parallel = part_count > 1 && store.get_catalog().get_totals().evicted_count > 0;
  if (is_parallel) run_loop_(part_count, run_search);
  size_t segment_count = 0;
  for (size_t index = 0; index < part_count; ++index) {
    if (!is_parallel) run_search(index);
    if (const auto* error = std::get_if<Error>(&outcomes[index])) throw *error;
    const bool is_final = std::get<bool>(outcomes[index]);
    if (is_final || !result_) result_ = finders[index].take_result();
    std::ranges::copy(finders[index].skipped_ranges_, std::back_inserter(skipped_ranges_));
    if (is_final) return true;
    std::ranges::copy(finders[index].covered_ranges_, std::back_inserter(covered_ranges_));
    segment_count += finders[index].searched_segment_count_ - searched_segment_count_;
  }
  searched_segment_count_ += segment_count;
  return false;
}

bool ReferenceFinder::search_candidate(SegmentStore& store, const ReferenceCandidate& candidate) {
  const Catalog& catalog = store.get_catalog();
  for (IndexRange remaining = candidate.range; remaining.first_index <= remaining.last_index;) {
    const auto record = search_.is_forward() ? catalog.find_record_from(remaining.first_index)
                                             : catalog.find_record_through(remaining.last_index);
    if (!record) break;
    const IndexRange range = intersect_ranges(remaining, record->range);
    if (range.first_index > range.last_index) break;
    remaining = search_.is_forward() ? IndexRange{range.last_index + 1, remaining.last_index}
                                     : IndexRange{remaining.first_index, range.first_index - 1};
    if (candidate.is_block && remaining.get_entry_count() > 0) {
      // The block crosses a segment boundary.
      return search_parts(store, 2, [&](ReferenceFinder& finder, size_t index) {
        return finder.search_candidate(store, {index == 0 ? range : remaining, true});
      });
    }
    if (!record->created_at.overlaps_range(search_.created_at)) continue;
    if (++searched_segment_count_ > max_searched_segment_count) {
      throw_error(ErrorCode::unavailable,
                  "more than {} segments are not in this replica's reference tree yet",
                  max_searched_segment_count);
    }
    try {
      if (search_sealed_segment(store, *record, {range, candidate.is_block})) return true;
    } catch (const LostObjectError&) {
      if (!store.get_lost_ranges().is_abandoned(record->range)) throw;
      skipped_ranges_.push_back(record->range);
    }
  }
  return false;
}

bool ReferenceFinder::search_sealed_segment(SegmentStore& store, const SegmentRecord& record,
                                            const ReferenceCandidate& candidate) {
  if (record.state == SegmentState::evicted) return search_evicted_segment(store, record, candidate);
  const auto segment = store.open_reader(record);
  return candidate.is_block ? search_leaves(*segment, candidate.range)
                            : search_segment(*segment, candidate.range);
}

bool ReferenceFinder::search_evicted_segment(SegmentStore& store, const SegmentRecord& record,
                                             const ReferenceCandidate& candidate) {
  std::vector<IndexRange> blocks =
      candidate.is_block
          ? std::vector{candidate.range}
          : get_block_ranges(record.range, find_key_values(store.read_bucket(record, key_), key_));
  if (blocks.empty()) return false;
  const auto segment =
      store.open_prefetched_reader(record, {blocks.front().first_index, blocks.back().last_index});
  if (!search_.is_forward()) std::ranges::reverse(blocks);
  return std::ranges::any_of(blocks, [&](IndexRange block) {
    return search_leaves(*segment, intersect_ranges(block, candidate.range));
  });
}

bool ReferenceFinder::search_segment(SegmentReader& segment, IndexRange range) {
  std::vector<IndexRange> blocks = segment.find_key_ranges(key_);
  if (!search_.is_forward()) std::ranges::reverse(blocks);
  return std::ranges::any_of(
      blocks, [&](IndexRange block) { return search_leaves(segment, intersect_ranges(block, range)); });
}

bool ReferenceFinder::search_leaves(SegmentReader& segment, IndexRange range) {
  for (uint64_t offset = 0; range.first_index + offset <= range.last_index; ++offset) {
    const LogIndex index = search_.is_forward() ? range.first_index + offset : range.last_index - offset;
    const Leaf leaf = parse_leaf(segment.read_leaf(index));
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    if (transfer == nullptr || !is_match(transfer->fields)) continue;
    if (search_.is_final_leaf && (is_opening_event(leaf) || transfer->result.outcome == Outcome::duplicate))
      continue;
    const bool is_final = search_.accepts_outcome(transfer->result.outcome);
    if (is_final || !result_) result_ = segment.read_receipts({index, index});
    if (is_final) return true;
  }
  return false;
}

bool ReferenceFinder::is_match(TransferFields fields) const {
  if (fields.member != search_.member || !is_same_reference(fields.reference, search_.reference))
    return false;
  if (search_.any_spelling) fields.reference = search_.reference;
  return search_.created_at.overlaps_range({fields.created_at, fields.created_at}) &&
         (!search_.transfer_digest || compute_transfer_digest(fields) == search_.transfer_digest);
}

}  // namespace lemark
