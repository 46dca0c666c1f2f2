#include "history/reference_tree.h"

#include <algorithm>

#include "common/bucket_sort.h"
#include "common/codec.h"

namespace lemark {
namespace {

constexpr unsigned fanout_bit_count = 4;
constexpr uint32_t fanout = 1U << fanout_bit_count;
// The block numbers of a span of level 1 fit the 16 bits of a value.
constexpr uint64_t max_base_block_count = (key_value_mask + 1) / fanout;
// Version 2 has the same layout, but its tables may cover entries that a disaster recovery has discarded.
constexpr uint8_t table_format_version = 3;
// With the default segment size, the top spans have 2^45 entries.
constexpr unsigned max_level = 7;
// The layouts of 64 tables share a file.
constexpr unsigned layout_file_shift = 6;

constexpr unsigned get_prefix_bit_count(unsigned level) { return fanout_bit_count * (level - 1); }
constexpr uint64_t get_partition(unsigned level, SearchKey key) {
  return level == 1 ? 0 : key >> (64 - get_prefix_bit_count(level));
}
constexpr uint64_t get_block_mask(unsigned level) {
  return ((key_value_mask + 1) << get_prefix_bit_count(level)) - 1;
}

}  // namespace

// In the catalog and the archives, a table is a segment whose only index encodes its ID.
struct ReferenceTree::TableId {
  static constexpr unsigned level_shift = 56;

  unsigned level = 1;
  uint64_t span = 0;
  uint64_t partition = 0;

  LogIndex to_index() const {
    return LogIndex{level} << level_shift | span << get_prefix_bit_count(level) | partition;
  }
  static TableId from_index(LogIndex index) {
    const auto level = static_cast<unsigned>(index >> level_shift);
    const uint64_t number = index - (LogIndex{level} << level_shift);
    return {level, number >> get_prefix_bit_count(level),
            number % (uint64_t{1} << get_prefix_bit_count(level))};
  }
  TableId get_child(uint32_t child) const { return {level - 1, span * fanout + child, partition / fanout}; }
};

struct ReferenceTree::Search {
  SearchKey key = 0;
  bool is_forward = false;
  const CandidateVisitor& visit_candidate;
};

// The MAC key covers the format and the span size, so a change of either discards the old tables.
ReferenceTree::ReferenceTree(FileSystem& file_system, const std::filesystem::path& directory,
                             const Digest& mac_key, const HistoryOptions& options, SegmentStore& segments,
                             const LogStore& log)
    : base_block_count_(
          std::clamp<uint64_t>(options.segment_entry_count >> block_level, 1, max_base_block_count)),
      max_table_entry_count_(options.max_table_entry_count),
      segments_(segments),
      tables_(file_system, directory, compute_sha256({mac_key, get_format_id()}), options, log,
              layout_file_shift) {}

Bytes ReferenceTree::get_format_id() const { return encode_fields(table_format_version, base_block_count_); }

LogIndex ReferenceTree::get_last_covered_index(const SegmentRecord& record) const {
  const TableId id = TableId::from_index(record.range.last_index);
  return get_span_range(id.level, id.span).last_index;
}

uint64_t ReferenceTree::get_span_block_count(unsigned level) const {
  return base_block_count_ << (fanout_bit_count * level);
}

uint64_t ReferenceTree::get_span_number(unsigned level, LogIndex index) const {
  return index / (get_span_block_count(level) << block_level);
}

IndexRange ReferenceTree::get_span_range(unsigned level, uint64_t span) const {
  const uint64_t entry_count = get_span_block_count(level) << block_level;
  return {std::max<LogIndex>(span * entry_count, 1), (span + 1) * entry_count - 1};
}

std::optional<SegmentRecord> ReferenceTree::find_table(TableId id) const {
  const auto record = tables_.get_catalog().find_record_from(id.to_index());
  return record && record->range.contains_index(id.to_index()) ? record : std::nullopt;
}

// The last partition of a span is built last.
bool ReferenceTree::has_tables(unsigned level, uint64_t span) const {
  return find_table({level, span, get_partition(level, UINT64_MAX)}).has_value();
}

bool ReferenceTree::visit_candidates(SearchKey key, IndexRange range, bool is_forward,
                                     const CandidateVisitor& visit_candidate) {
  return visit_spans(max_level, range, {key, is_forward, visit_candidate});
}

IndexRange ReferenceTree::find_last_part(IndexRange range) const {
  for (unsigned level = max_level; level > 0; --level) {
    const uint64_t span = get_span_number(level, range.last_index);
    const IndexRange part = intersect_ranges(range, get_span_range(level, span));
    if (!is_short_range(part) && has_tables(level, span)) return part;
  }
  const auto record = segments_.get_catalog().find_record_through(range.last_index);
  return {std::max(range.first_index, record ? record->range.first_index : 0), range.last_index};
}

// A table costs one read, as a segment does.
bool ReferenceTree::is_short_range(IndexRange range) const {
  return range.get_entry_count() <= 2 * get_span_block_count(0) << block_level;
}

bool ReferenceTree::visit_spans(unsigned level, IndexRange range, const Search& search) {
  if (level == 0 || is_short_range(range)) {
    return search.visit_candidate({range});
  }
  const uint64_t entry_count = get_span_block_count(level) << block_level;
  const uint64_t first_span = range.first_index / entry_count;
  const uint64_t last_span = range.last_index / entry_count;
  for (uint64_t offset = 0; offset <= last_span - first_span; ++offset) {
    const uint64_t span = search.is_forward ? first_span + offset : last_span - offset;
    if (visit_span(level, span, intersect_ranges(range, get_span_range(level, span)), search)) return true;
  }
  return false;
}

bool ReferenceTree::visit_span(unsigned level, uint64_t span, IndexRange range, const Search& search) {
  auto blocks = find_blocks(level, span, search.key);
  if (!blocks) return visit_spans(level - 1, range, search);
  if (!search.is_forward) std::ranges::reverse(*blocks);
  return std::ranges::any_of(*blocks, [&](uint64_t block) {
    const IndexRange part = intersect_ranges(range, {block << block_level, ((block + 1) << block_level) - 1});
    return part.first_index <= part.last_index && search.visit_candidate({part, true});
  });
}

std::optional<std::vector<uint64_t>> ReferenceTree::find_blocks(unsigned level, uint64_t span,
                                                                SearchKey key) {
  const uint64_t stored_key = key << get_prefix_bit_count(level);
  const uint64_t block_mask = get_block_mask(level);
  std::vector<uint64_t> blocks;
  try {
    const auto record = find_table({level, span, get_partition(level, key)});
    if (!record) return std::nullopt;
    for (const uint64_t entry : tables_.read_bucket(*record, stored_key)) {
      if ((entry & ~block_mask) != stored_key) continue;
      blocks.push_back(span * get_span_block_count(level) + (entry & block_mask));
    }
  } catch (const Error&) {
    return std::nullopt;
  }
  return blocks;
}

std::vector<KeySearchPart> ReferenceTree::split_search(std::span<const SearchKey> keys, IndexRange range,
                                                       unsigned end_level) const {
  const unsigned level = std::min(end_level - 1, max_level);
  if (level == 0 || is_short_range(range)) return {{0, range, keys}};
  std::vector<KeySearchPart> parts;
  for (uint64_t span = get_span_number(level, range.first_index);
       span <= get_span_number(level, range.last_index); ++span) {
    const IndexRange span_range = intersect_ranges(range, get_span_range(level, span));
    if (!has_tables(level, span)) {
      std::ranges::copy(split_search(keys, span_range, level), std::back_inserter(parts));
      continue;
    }
    for (auto begin = keys.begin(); begin != keys.end();) {
      const auto end = std::partition_point(begin, keys.end(), [&](SearchKey key) {
        return get_partition(level, key) == get_partition(level, *begin);
      });
      parts.push_back({level, span_range, {std::exchange(begin, end), end}});
    }
  }
  return parts;
}

std::vector<KeyHit> ReferenceTree::search_table(const KeySearchPart& part) {
  const TableId id{part.level, get_span_number(part.level, part.range.first_index),
                   get_partition(part.level, part.keys.front())};
  const auto record = find_table(id);
  if (!record) throw_error(ErrorCode::unavailable, "reference table {} is missing", id.to_index());
  std::vector<uint64_t> stored_keys(part.keys.begin(), part.keys.end());
  for (uint64_t& key : stored_keys) key <<= get_prefix_bit_count(id.level);
  const uint64_t block_mask = get_block_mask(id.level);
  std::vector<KeyHit> hits;
  for (const uint64_t entry :
       tables_.find_key_entries(*record, *tables_.load_manifest(*record), stored_keys, block_mask)) {
    const size_t offset = std::ranges::lower_bound(stored_keys, entry & ~block_mask) - stored_keys.begin();
    hits.push_back({id.span * get_span_block_count(id.level) + (entry & block_mask), part.keys[offset]});
  }
  return hits;
}

bool ReferenceTree::has_inputs(TableId id) const {
  if (id.level > 1) {
    uint32_t child = fanout;
    while (child > 0 && find_table(id.get_child(child - 1))) --child;
    return child == 0;
  }
  const IndexRange range = get_span_range(1, id.span);
  const std::vector<IndexRange> gaps = segments_.get_catalog().get_gaps();
  return std::ranges::lower_bound(gaps, range.first_index, {}, &IndexRange::last_index)->first_index >
         range.last_index;
}

// The tables of a level are built in the order of their IDs. A span with an abandoned entry gets none, since
// a copy of that entry can return. Nor does an oversized span.
std::optional<ReferenceTree::TableId> ReferenceTree::select_next_table() const {
  const auto find_skipped_range = [this](TableId id) -> std::optional<IndexRange> {
    const IndexRange range = get_span_range(id.level, id.span);
    if (oversized_spans_.contains({id.level, id.span})) return range;
    // A span that contains an oversized one lacks a child.
    for (const auto& [level, span] : oversized_spans_) {
      if (level < id.level && range.contains_index(get_span_range(level, span).first_index)) return range;
    }
    return segments_.get_lost_ranges().find_abandoned_range(range);
  };
  for (const IndexRange range : tables_.get_damaged_ranges()) {
    if (const TableId id = TableId::from_index(range.first_index); !find_skipped_range(id)) return id;
  }
  const std::vector<IndexRange> gaps = tables_.get_catalog().get_gaps();
  const auto find_absent_table = [&](TableId first_id) {
    const IndexRange gap = *std::ranges::lower_bound(gaps, first_id.to_index(), {}, &IndexRange::last_index);
    return TableId::from_index(std::max(gap.first_index, first_id.to_index()));
  };
  for (unsigned level = 1; level <= max_level; ++level) {
    TableId id = find_absent_table({level});
    while (const auto range = find_skipped_range(id))
      id = find_absent_table({level, get_span_number(level, range->last_index) + 1});
    if (has_inputs(id)) return id;
  }
  return std::nullopt;
}

bool ReferenceTree::build_next_table() {
  const std::optional<TableId> id = select_next_table();
  if (!id) return false;
  std::vector<uint64_t> entries = id->level == 1 ? read_segment_entries(id->span) : read_child_entries(*id);
  if (entries.size() > max_table_entry_count_) {
    oversized_spans_.emplace(id->level, id->span);
    return true;
  }
  // Sorted, a table does not depend on this replica's segment boundaries, and replicas share its objects.
  entries = sort_by_buckets(entries, std::identity(), std::identity());
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  if (entries.empty()) entries.push_back(0);  // Archives store no empty object. No reference has this key.
  EncodedSegment table{{.range = {id->to_index(), id->to_index()}}};
  append_key_table(entries, table);
  tables_.add_segment(table, {});
  return true;
}

std::vector<uint64_t> ReferenceTree::read_segment_entries(uint64_t span) {
  const IndexRange range = get_span_range(1, span);
  const uint64_t block_count = get_span_block_count(1);
  std::vector<uint64_t> entries;
  entries.reserve(range.get_entry_count());
  for (LogIndex index = range.first_index;
       index <= range.last_index && entries.size() <= max_table_entry_count_;) {
    const auto record = segments_.get_catalog().find_record_from(index);
    if (!record || !record->range.contains_index(index)) {
      throw_error(ErrorCode::unavailable, "entry {} is not sealed", index);
    }
    const uint64_t first_block = record->range.first_index >> block_level;
    for (const uint64_t entry :
         segments_.read_key_entries(*record, segments_.read_manifest(*record), 0, UINT64_MAX)) {
      // It wraps around for a block before the span.
      const uint64_t block = first_block + (entry & key_value_mask) - span * block_count;
      if ((entry & tree_key_flag) != 0 && block < block_count)
        entries.push_back((entry & ~key_value_mask) | block);
    }
    index = record->range.last_index + 1;
  }
  return entries;
}

std::vector<uint64_t> ReferenceTree::read_child_entries(TableId id) {
  constexpr uint64_t suffix_mask = UINT64_MAX >> fanout_bit_count;
  const uint64_t min_entry = id.partition % fanout * (suffix_mask + 1);
  const uint64_t child_mask = get_block_mask(id.level - 1);
  std::vector<uint64_t> entries;
  for (uint32_t child = 0; child < fanout; ++child) {
    const auto record = find_table(id.get_child(child));
    if (!record) throw_error(ErrorCode::unavailable, "reference table {} lacks a child", id.to_index());
    const uint64_t first_block = child * get_span_block_count(id.level - 1);
    for (const uint64_t entry : tables_.read_key_entries(*record, tables_.read_manifest(*record), min_entry,
                                                         min_entry | suffix_mask)) {
      if ((entry & ~suffix_mask) != min_entry) continue;
      entries.push_back((entry & ~child_mask) << fanout_bit_count | (first_block + (entry & child_mask)));
    }
    if (entries.size() > max_table_entry_count_) break;
  }
  return entries;
}

}  // namespace lemark
