#include "snapshot/run_tree.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/bucket_sort.h"
#include "common/codec.h"

namespace lemark {
namespace {

// The 4,096 nodes of this level are never compacted. With runs of 400,000 records they hold 7 runs
// each at 10.8 billion references.
constexpr uint8_t max_level = 4;
// Fewer runs would give the next level a small one.
constexpr size_t min_input_run_count = run_child_count / 2;
// The probes of this many keys are in flight together.
constexpr size_t probe_group_key_count = 16;
// With the default snapshot interval, a filter has about 1 MB.
constexpr size_t scrub_step_run_count = 8;

// Sorts by key, and keeps the last record of each key unless it has expired.
std::vector<ReferenceRecord> sort_and_deduplicate(const auto& input, KeyRange range,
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

struct RunTree::Probe {
  const RecordKey* key;
  const ReferenceRun* run;
  PositionRange slot;
};

RunTree::RunTree(const PieceStore& pieces, const RunTreeDescriptor& descriptor, const RunList& known_runs)
    : table_count_(descriptor.table_count) {
  std::map<Bytes, std::shared_ptr<const ReferenceRun>> runs_by_descriptor;
  for (const auto& run : known_runs) runs_by_descriptor[encode_fields(run->get_descriptor())] = run;
  for (const RunTreeDescriptor::Run& entry : descriptor.runs) {
    auto& run = runs_by_descriptor[encode_fields(static_cast<const RunDescriptor&>(entry))];
    if (!run) run = std::make_shared<const ReferenceRun>(pieces, entry);
    nodes_[entry.range].push_back({run, entry.compacted_children});
  }
}

void RunTree::add_run(const PieceStore& pieces, KeyRange range, const auto& records,
                      Timestamp retention_horizon) {
  const std::vector<ReferenceRecord> sorted = sort_and_deduplicate(records, range, retention_horizon);
  if (!sorted.empty()) nodes_[range].push_back({std::make_shared<const ReferenceRun>(pieces, range, sorted)});
}

void RunTree::add_table(const PieceStore& pieces, const ReferenceTable& table, Timestamp retention_horizon) {
  add_run(pieces, {}, table.get_records(), retention_horizon);
  remove_expired_runs(retention_horizon);
  for (uint8_t level = 0; level < max_level; ++level) compact_next_child(pieces, level, retention_horizon);
  ++table_count_;
}

// Removing a record cannot expose a retained one: a record never has an earlier created_at than the
// record that it replaces.
void RunTree::remove_expired_runs(Timestamp retention_horizon) {
  for (auto& [range, runs] : nodes_) {
    std::erase_if(runs, [&](const NodeRun& entry) {
      return entry.run->get_descriptor().max_created_at < retention_horizon;
    });
  }
  std::erase_if(nodes_, [](const auto& node) { return node.second.empty(); });
}

void RunTree::compact_next_child(const PieceStore& pieces, uint8_t level, Timestamp retention_horizon) {
  const uint32_t child = table_count_ % run_child_count;
  const uint32_t prefix = table_count_ / run_child_count % (1U << run_level_bits * level);
  const auto position = nodes_.find({level, prefix});
  if (position == nodes_.end()) return;
  auto& [range, node] = *position;
  std::vector<NodeRun*> inputs;
  size_t input_record_count = 0;
  for (NodeRun& entry : node) {
    if (entry.holds_child(child)) input_record_count += inputs.emplace_back(&entry)->run->get_record_count();
  }
  if (inputs.size() < min_input_run_count) return;

  // A child's share, with a margin for its variance.
  std::vector<ReferenceRecord> records;
  records.reserve(input_record_count / (run_child_count - 1));
  for (NodeRun* input : inputs) {
    input->run->scrub_memory();
    input->run->read_records(input->run->load_filter().locate_child(child), records);
    input->compacted_children |= 1U << child;
  }
  add_run(pieces, range.get_child(child), records, retention_horizon);
  std::erase_if(node, [](const NodeRun& entry) {
    return std::cmp_equal(std::popcount(entry.compacted_children), run_child_count);
  });
  if (node.empty()) nodes_.erase(position);
}

RunTree::RunList RunTree::list_runs() const {
  RunList runs;
  for (const auto& [range, node] : nodes_) {
    for (const NodeRun& entry : node) runs.push_back(entry.run);
  }
  return runs;
}

void RunTree::scrub_memory(uint64_t step_number) const {
  size_t run_count = 0;
  for (const auto& [range, node] : nodes_) run_count += node.size();
  const uint64_t step_count = std::bit_ceil(run_count / scrub_step_run_count);
  for (const auto& [range, node] : nodes_) {
    for (const NodeRun& entry : node) {
      // The digest gives a run the same turn in every later tree.
      const auto turn = ByteReader(entry.run->get_descriptor().filter.digest).read_value<uint64_t>();
      if (turn % step_count == step_number % step_count) entry.run->scrub_memory();
    }
  }
}

RunTreeDescriptor RunTree::get_descriptor() const {
  RunTreeDescriptor descriptor{table_count_};
  for (const auto& [range, node] : nodes_) {
    for (const NodeRun& entry : node) {
      descriptor.runs.push_back({entry.run->get_descriptor(), entry.compacted_children});
    }
  }
  return descriptor;
}

void RunTree::append_probes(const RecordKey& key, std::vector<Probe>& probes) const {
  for (uint8_t level = 0; level <= nodes_.rbegin()->first.level; ++level) {
    const auto node = nodes_.find(KeyRange::locate_key(key, level));
    if (node == nodes_.end()) continue;
    const uint32_t child = KeyRange::locate_key(key, level + 1).prefix % run_child_count;
    for (auto entry = node->second.rbegin(); entry != node->second.rend(); ++entry) {
      if (!entry->holds_child(child)) continue;
      entry->run->load_filter().prefetch_bucket(key);
      probes.push_back({&key, entry->run.get()});
    }
  }
}

std::vector<ReferenceRecord> RunTree::find_records(std::span<const RecordKey> keys) const {
  std::vector<ReferenceRecord> records;
  if (nodes_.empty()) return records;
  const bool is_single_key = keys.size() == 1;
  std::vector<Probe> probes;
  while (!keys.empty()) {
    const auto group = keys.first(std::min(keys.size(), probe_group_key_count));
    keys = keys.subspan(group.size());
    probes.clear();
    for (const RecordKey& key : group) append_probes(key, probes);
    for (Probe& probe : probes) {
      const RunFilter& filter = probe.run->load_filter();
      // One key may be a query, which this replica alone answers. Every replica repeats the lookups of a
      // batch.
      if (is_single_key) filter.verify_bucket_of(*probe.key);
      probe.slot = filter.locate_slot(*probe.key);
      filter.prefetch_fingerprints(probe.slot);
    }
    const RecordKey* found_key = nullptr;
    for (const Probe& probe : probes) {
      if (probe.key == found_key) continue;
      if (const auto record = probe.run->find_record(*probe.key, probe.slot)) {
        records.push_back(*record);
        found_key = probe.key;
      }
    }
  }
  return records;
}

}  // namespace lemark
