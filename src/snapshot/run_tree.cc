#include "snapshot/run_tree.h"

#include <algorithm>
#include <array>

#include "common/bucket_sort.h"

namespace lemark {
namespace {

constexpr uint32_t child_count = 1U << run_level_bits;
// The 4,096 nodes of this level are never compacted. With runs of 400,000 records they hold 7 runs
// each at 10.8 billion references.
constexpr uint8_t max_level = 4;

// Sorts by key, and keeps the last record of each key unless it has expired.
std::vector<ReferenceRecord> sort_and_deduplicate(const std::vector<ReferenceRecord>& input, KeyRange range,
                                                  Timestamp retention_horizon) {
  std::vector<ReferenceRecord> records = sort_by_buckets(
      input, &ReferenceRecord::key,
      [&](const ReferenceRecord& record) { return record.key.high << (run_level_bits * range.level); });
  size_t kept_count = 0;
  for (size_t position = 0; position < records.size(); ++position) {
    const bool is_replaced =
        position + 1 < records.size() && records[position + 1].key == records[position].key;
    if (!is_replaced && records[position].created_at >= retention_horizon) {
      records[kept_count++] = records[position];
    }
  }
  records.resize(kept_count);
  return records;
}

}  // namespace

RunTree::RunTree(const PieceStore& pieces, const std::vector<RunDescriptor>& descriptors) {
  for (const RunDescriptor& descriptor : descriptors) {
    nodes_[descriptor.range].push_back(std::make_shared<const ReferenceRun>(pieces, descriptor));
  }
}

void RunTree::add_table(const PieceStore& pieces, const ReferenceTable& table, Timestamp retention_horizon) {
  std::vector<ReferenceRecord> records(table.get_records().size());
  for (size_t position = 0; position < records.size(); ++position) {
    records[position] = table.get_records()[position];
  }
  add_run(pieces, {}, records, retention_horizon);
  remove_expired_runs(retention_horizon);
  compact_fullest_node(pieces, retention_horizon);
}

void RunTree::add_run(const PieceStore& pieces, KeyRange range, const std::vector<ReferenceRecord>& records,
                      Timestamp retention_horizon) {
  const std::vector<ReferenceRecord> sorted = sort_and_deduplicate(records, range, retention_horizon);
  if (!sorted.empty()) nodes_[range].push_back(std::make_shared<const ReferenceRun>(pieces, range, sorted));
}

// Removing a record cannot expose a retained one: a record never has an earlier created_at than the
// record that it replaces.
void RunTree::remove_expired_runs(Timestamp retention_horizon) {
  for (auto& [range, runs] : nodes_) {
    std::erase_if(runs,
                  [&](const auto& run) { return run->get_descriptor().max_created_at < retention_horizon; });
  }
  std::erase_if(nodes_, [](const auto& node) { return node.second.empty(); });
}

void RunTree::compact_fullest_node(const PieceStore& pieces, Timestamp retention_horizon) {
  const auto deepest_nodes = nodes_.lower_bound({max_level, 0});
  const auto fullest = std::ranges::max_element(nodes_.begin(), deepest_nodes, {},
                                                [](const auto& node) { return node.second.size(); });
  if (fullest == deepest_nodes || fullest->second.size() < child_count) return;

  const auto [range, runs] = *fullest;
  nodes_.erase(fullest);
  size_t input_record_count = 0;
  for (const auto& run : runs) input_record_count += run->get_record_count();
  // A child's share, with a margin for its variance.
  std::vector<ReferenceRecord> records;
  records.reserve(input_record_count / (child_count - 1));
  for (uint32_t child = 0; child < child_count; ++child) {
    const KeyRange child_range{static_cast<uint8_t>(range.level + 1), range.prefix * child_count + child};
    records.clear();
    for (const auto& run : runs) run->read_child_records(child_range, records);
    add_run(pieces, child_range, records, retention_horizon);
  }
}

RunTree::RunList RunTree::list_runs() const {
  RunList all_runs;
  for (const auto& [range, runs] : nodes_) all_runs.insert(all_runs.end(), runs.begin(), runs.end());
  return all_runs;
}

std::vector<RunDescriptor> RunTree::get_descriptors() const {
  std::vector<RunDescriptor> descriptors;
  for (const auto& run : list_runs()) descriptors.push_back(run->get_descriptor());
  return descriptors;
}

void RunTree::list_candidate_runs(const RecordKey& key, std::vector<const ReferenceRun*>& runs) const {
  runs.clear();
  for (uint8_t level = 0; level <= nodes_.rbegin()->first.level; ++level) {
    const auto node = nodes_.find(KeyRange::locate_key(key, level));
    if (node == nodes_.end()) continue;
    for (size_t count = node->second.size(); count > 0; --count) {
      runs.emplace_back(node->second[count - 1].get())->load_filter();
    }
  }
}

// A three-stage pipeline over the keys, so that the cache misses of different runs and keys overlap.
std::vector<ReferenceRecord> RunTree::find_records(std::span<const RecordKey> keys) const {
  std::vector<ReferenceRecord> records;
  if (nodes_.empty()) return records;
  constexpr size_t stage_count = 3;
  std::array<std::vector<const ReferenceRun*>, stage_count> candidates;
  for (size_t step = 0; step < keys.size() + stage_count - 1; ++step) {
    if (step < keys.size()) {
      list_candidate_runs(keys[step], candidates[step % stage_count]);
      for (const ReferenceRun* run : candidates[step % stage_count]) run->prefetch_bucket(keys[step]);
    }
    // Both offsets wrap around to values above keys.size() during the first steps.
    if (const size_t offset = step - 1; offset < keys.size()) {
      for (const ReferenceRun* run : candidates[offset % stage_count])
        run->prefetch_fingerprints(keys[offset]);
    }
    if (const size_t offset = step - 2; offset < keys.size()) {
      for (const ReferenceRun* run : candidates[offset % stage_count]) {
        if (const auto record = run->find_record(keys[offset])) {
          records.push_back(*record);
          break;
        }
      }
    }
  }
  return records;
}

}  // namespace lemark
