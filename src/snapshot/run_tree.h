#pragma once

// The runs of a snapshot form a tree over key prefixes. New records enter the root as one run. With
// each such table, every level compacts one range of the next level, in turn. A range has gathered an eighth
// of each of 8 runs when its turn comes, so every run has about the same size however large the window is,
// and the disk sees no burst. The tree is a deterministic function of the ledger, which lets every
// replica compute the same digests.

#include <map>

#include "ledger/reference_table.h"
#include "snapshot/reference_run.h"

namespace lemark {

struct RunTreeDescriptor {
  // The stored form of a RunTree::NodeRun.
  struct Run : RunDescriptor {
    uint8_t compacted_children = 0;

    static auto tie_fields(auto& self) {
      return std::tuple_cat(RunDescriptor::tie_fields(self), std::tie(self.compacted_children));
    }
  };

  uint64_t table_count = 0;
  std::vector<Run> runs;  // Upper levels first.

  static auto tie_fields(auto& self) { return std::tie(self.table_count, self.runs); }
};

// A copy shares the runs. Const methods are thread-safe.
class RunTree {
 public:
  using RunList = std::vector<std::shared_ptr<const ReferenceRun>>;

  RunTree() = default;
  // Each filter is loaded at its first use, unless `known_runs` has its run.
  RunTree(const PieceStore& pieces, const RunTreeDescriptor& descriptor, const RunList& known_runs = {});

  // Adds the records of `table`, drops the runs that precede `retention_horizon`, and compacts.
  // After an Error, discard the tree.
  void add_table(const PieceStore& pieces, const ReferenceTable& table, Timestamp retention_horizon);

  // Upper levels first.
  RunList list_runs() const;
  RunTreeDescriptor get_descriptor() const;
  // See StoredReferences.
  std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const;
  void scrub_memory(uint64_t step_number) const;

 private:
  struct NodeRun {
    std::shared_ptr<const ReferenceRun> run;
    // Bit i is set once the records of child i have been copied to the next level.
    uint8_t compacted_children = 0;

    bool holds_child(uint32_t child) const { return (compacted_children >> child & 1) == 0; }
  };
  // Oldest first.
  using Node = std::vector<NodeRun>;
  struct Probe;

  // `records` is ordered from old to new wherever keys are equal.
  void add_run(const PieceStore& pieces, KeyRange range, const auto& records, Timestamp retention_horizon);
  void remove_expired_runs(Timestamp retention_horizon);
  void compact_next_child(const PieceStore& pieces, uint8_t level, Timestamp retention_horizon);
  // Appends one probe for each run that can hold the newest record of `key`, newest first.
  void append_probes(const RecordKey& key, std::vector<Probe>& probes) const;

  // No node is empty. A record in a node is at least as new as any with the same key in the node's
  // descendants.
  std::map<KeyRange, Node> nodes_;
  uint64_t table_count_ = 0;
};

}  // namespace lemark
