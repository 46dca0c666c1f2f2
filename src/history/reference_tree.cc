#include "history/reference_tree.h"

#include <algorithm>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr unsigned fanout_bit_count = 4;
constexpr uint32_t fanout = 1U << fanout_bit_count;
constexpr uint32_t all_children = (1U << fanout) - 1;
// With the default segment size, the top spans have 2^45 entries.
constexpr unsigned max_level = 7;
// Only references that were chosen for their hash can exceed this. Their table is then never built.
constexpr size_t max_table_entry_count = 2 * fanout * max_segment_entry_count;

constexpr unsigned get_prefix_bit_count(unsigned level) { return fanout_bit_count * (level - 1); }
constexpr uint64_t get_partition(unsigned level, SearchKey key) {
  return level == 1 ? 0 : key >> (64 - get_prefix_bit_count(level));
}

IndexRange intersect_ranges(IndexRange left, IndexRange right) {
  return {std::max(left.first_index, right.first_index), std::min(left.last_index, right.last_index)};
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

// The MAC key covers the span size, so a change of that size discards the old tables.
ReferenceTree::ReferenceTree(FileSystem& file_system, const std::filesystem::path& directory,
                             const Digest& mac_key, const HistoryOptions& options, SegmentStore& segments,
                             const LogStore& log)
    : base_block_count_(std::max<uint64_t>(options.segment_entry_count >> block_level, 1)),
      segments_(segments),
      tables_(file_system, directory, compute_sha256({mac_key, encode_fields(base_block_count_)}),
              options.archives, log) {}

IndexRange ReferenceTree::get_span_range(unsigned level, uint64_t span) const {
  const uint64_t entry_count = base_block_count_ << (block_level + fanout_bit_count * level);
  return {std::max<LogIndex>(span * entry_count, 1), (span + 1) * entry_count - 1};
}

std::optional<SegmentRecord> ReferenceTree::find_table(TableId id) const {
  const auto record = tables_.get_catalog().find_record_from(id.to_index());
  return record && record->range.contains_index(id.to_index()) ? record : std::nullopt;
}

std::vector<IndexRange> ReferenceTree::find_candidate_ranges(SearchKey key, IndexRange range) {
  std::vector<IndexRange> ranges;
  for (uint64_t span = range.last_index / (get_span_range(max_level, 0).last_index + 1) + 1; span-- > 0;) {
    collect_ranges(max_level, span, key, range, ranges);
  }
  return ranges;
}

void ReferenceTree::collect_ranges(unsigned level, uint64_t span, SearchKey key, IndexRange range,
                                   std::vector<IndexRange>& ranges) {
  range = intersect_ranges(range, get_span_range(level, span));
  if (range.first_index > range.last_index) return;
  if (level == 0) return ranges.push_back(range);
  // A table costs one read, as a child does.
  const bool is_narrow = range.get_entry_count() <= 2 * get_span_range(level - 1, 1).get_entry_count();
  const uint32_t children = is_narrow ? all_children : find_children(level, span, key);
  for (uint32_t child = fanout; child-- > 0;) {
    if ((children >> child) % 2 == 1) collect_ranges(level - 1, span * fanout + child, key, range, ranges);
  }
}

uint32_t ReferenceTree::find_children(unsigned level, uint64_t span, SearchKey key) {
  const auto record = find_table({level, span, get_partition(level, key)});
  if (!record) return all_children;
  const auto entries = capture_error([&] {
    return tables_.read_key_entries(*record, *tables_.load_manifest(*record), get_prefix_bit_count(level),
                                    key, key);
  });
  if (std::holds_alternative<Error>(entries)) return all_children;
  uint32_t children = 0;
  for (const uint16_t child : find_key_values(std::get<0>(entries), key)) children |= 1U << child;
  return children;
}

// The tables of a level are built in the order of their IDs.
std::optional<ReferenceTree::TableId> ReferenceTree::select_next_table() const {
  if (const auto damaged = tables_.get_damaged_ranges(); !damaged.empty()) {
    return TableId::from_index(damaged.front().first_index);
  }
  const std::vector<IndexRange> gaps = tables_.get_catalog().get_gaps();
  for (unsigned level = 1; level <= max_level; ++level) {
    const LogIndex first_index = TableId{level}.to_index();
    const IndexRange gap = *std::ranges::lower_bound(gaps, first_index, {}, &IndexRange::last_index);
    const TableId id = TableId::from_index(std::max(gap.first_index, first_index));
    const bool has_inputs = level == 1 ? segments_.get_catalog().get_gaps().front().first_index >
                                             get_span_range(1, id.span).last_index
                                       : find_table(id.get_child(fanout - 1)).has_value();
    if (has_inputs) return id;
  }
  return std::nullopt;
}

bool ReferenceTree::build_next_table() {
  const std::optional<TableId> id = select_next_table();
  if (!id) return false;
  std::vector<uint64_t> entries = id->level == 1 ? read_segment_entries(id->span) : read_child_entries(*id);
  // Sorted, a table does not depend on this replica's segment boundaries, and replicas share its objects.
  std::ranges::sort(entries);
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  if (entries.empty()) entries.push_back(0);  // Archives store no empty object. No reference has this key.
  EncodedSegment table{{.range = {id->to_index(), id->to_index()}}};
  append_key_table(entries, get_prefix_bit_count(id->level), table);
  tables_.add_segment(table, {});
  return true;
}

std::vector<uint64_t> ReferenceTree::read_segment_entries(uint64_t span) {
  const IndexRange range = get_span_range(1, span);
  std::vector<uint64_t> entries;
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    const auto record = segments_.get_catalog().find_record_from(index);
    if (!record || !record->range.contains_index(index)) {
      throw_error(ErrorCode::unavailable, "entry {} is not sealed", index);
    }
    const uint64_t first_block = record->range.first_index >> block_level;
    for (const uint64_t entry :
         segments_.read_key_entries(*record, *segments_.load_manifest(*record), 0, 0, UINT64_MAX)) {
      const uint64_t child_span = (first_block + (entry & key_value_mask)) / base_block_count_;
      if (!is_reference_entry(entry) || child_span / fanout != span) continue;
      entries.push_back((entry & ~key_value_mask) | child_span % fanout);
    }
    index = record->range.last_index + 1;
  }
  return entries;
}

std::vector<uint64_t> ReferenceTree::read_child_entries(TableId id) {
  const uint64_t suffix_mask = UINT64_MAX >> get_prefix_bit_count(id.level);
  const SearchKey min_key = id.partition * (suffix_mask + 1);
  std::vector<uint64_t> entries;
  for (uint32_t child = 0; child < fanout; ++child) {
    const auto record = find_table(id.get_child(child));
    if (!record) throw_error(ErrorCode::unavailable, "reference table {} lacks a child", id.to_index());
    for (const uint64_t entry :
         tables_.read_key_entries(*record, *tables_.load_manifest(*record),
                                  get_prefix_bit_count(id.level - 1), min_key, min_key | suffix_mask)) {
      if (get_partition(id.level, entry) == id.partition)
        entries.push_back((entry & ~key_value_mask) | child);
    }
    if (entries.size() > max_table_entry_count) {
      throw_error(ErrorCode::overloaded, "reference table {} exceeds {} entries", id.to_index(),
                  max_table_entry_count);
    }
  }
  return entries;
}

}  // namespace lemark
