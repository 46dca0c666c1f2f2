#include "history/key_search.h"

#include "common/sort_unique.h"

namespace lemark {
namespace {

constexpr size_t max_key_search_part_count = 65'536;
// Only a search that may wait for archives uses several threads.
constexpr size_t max_key_search_thread_count = 16;

// Gives each sealed segment a part of its own.
std::vector<KeySearchPart> split_at_segments(const Catalog& catalog, std::span<const KeySearchPart> parts) {
  std::vector<KeySearchPart> split_parts;
  for (KeySearchPart part : parts) {
    while (part.level == 0) {
      const auto record = catalog.find_record_from(part.range.first_index);
      if (!record || record->range.last_index >= part.range.last_index) break;
      if (split_parts.size() >= max_key_search_part_count) {
        throw_error(ErrorCode::unavailable, "the search needs more than {} segments and tables",
                    max_key_search_part_count);
      }
      split_parts.push_back({0, {part.range.first_index, record->range.last_index}, part.keys});
      part.range.first_index = record->range.last_index + 1;
    }
    split_parts.push_back(part);
  }
  return split_parts;
}

void append_key_hits(const History& history, const KeySearchPart& part, std::vector<KeyHit>& hits) {
  if (part.level > 0) {
    ReferenceTree& tree = history.get_reference_tree();
    if (describe_failure([&] {
          std::ranges::copy(tree.search_table(part), std::back_inserter(hits));
        }).empty())
      return;
    for (const KeySearchPart& child : tree.split_search(part.keys, part.range, part.level))
      append_key_hits(history, child, hits);
    return;
  }
  history.read_surviving_segments(part.range, [&](SegmentReader& segment) {
    const uint64_t first_block = segment.get_range().first_index >> block_level;
    for (const uint64_t entry : segment.find_key_entries(part.keys))
      hits.push_back({first_block + (entry & key_value_mask), entry & ~key_value_mask});
  });
}

}  // namespace

std::vector<KeyHit> search_keys(const History& history, std::vector<SearchKey> keys, IndexRange range) {
  if (keys.empty() || range.first_index > range.last_index) return {};
  sort_unique(keys);
  const Catalog& catalog = history.get_store().get_catalog();
  const std::vector<KeySearchPart> parts = split_at_segments(
      catalog, (keys.front() & tree_key_flag) != 0 ? history.get_reference_tree().split_search(keys, range)
                                                   : std::vector{KeySearchPart{0, range, keys}});
  const size_t thread_count =
      catalog.get_totals().evicted_count > 0 ? std::min(parts.size(), max_key_search_thread_count) : 1;
  std::vector<std::vector<KeyHit>> thread_hits(thread_count);
  std::atomic<size_t> next_offset = 0;
  const LoopBody search_parts = [&](size_t thread) {
    for (size_t offset = next_offset++; offset < parts.size(); offset = next_offset++)
      append_key_hits(history, parts[offset], thread_hits[thread]);
  };
  thread_count > 1 ? history.get_options().run_archive_loop(thread_count, search_parts) : search_parts(0);
  std::vector<KeyHit> hits;
  for (const std::vector<KeyHit>& found_hits : thread_hits) {
    std::ranges::copy_if(found_hits, std::back_inserter(hits), [&](const KeyHit& hit) {
      return hit.block >= range.first_index >> block_level && hit.block <= range.last_index >> block_level;
    });
  }
  sort_unique(hits);
  return hits;
}

}  // namespace lemark
