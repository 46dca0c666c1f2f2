#pragma once

// The runs of a snapshot form a tree over key prefixes. New records enter the root as one run. A node
// with 8 runs is compacted into one run for each of its 8 children, so every run and every compaction
// has about the same size however large the window is. The tree is a deterministic function of the
// ledger, which lets every replica compute the same digests.

#include <map>

#include "ledger/reference_table.h"
#include "ledger/stored_references.h"
#include "snapshot/reference_run.h"

namespace lemark {

// A copy shares the runs. Const methods are thread-safe.
class RunTree final : public StoredReferences {
 public:
  using RunList = std::vector<std::shared_ptr<const ReferenceRun>>;

  RunTree() = default;
  // `descriptors` is a result of get_descriptors. Each filter is loaded at its first use.
  RunTree(const PieceStore& pieces, const std::vector<RunDescriptor>& descriptors);

  // Adds the records of `table`, drops the runs that precede `retention_horizon`, and compacts at most
  // one node. One compaction per call suffices, as a call causes 1/8 of a compaction per level.
  // After an Error, discard the tree.
  void add_table(const PieceStore& pieces, const ReferenceTable& table, Timestamp retention_horizon);

  // Upper levels first.
  RunList list_runs() const;
  std::vector<RunDescriptor> get_descriptors() const;
  std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const override;

 private:
  // `records` is ordered from old to new wherever keys are equal.
  void add_run(const PieceStore& pieces, KeyRange range, const std::vector<ReferenceRecord>& records,
               Timestamp retention_horizon);
  void remove_expired_runs(Timestamp retention_horizon);
  void compact_fullest_node(const PieceStore& pieces, Timestamp retention_horizon);
  // The runs that can hold `key`, newest first.
  void list_candidate_runs(const RecordKey& key, std::vector<const ReferenceRun*>& runs) const;

  // Each list is oldest first. A record in a node is newer than any with the same key in the node's
  // descendants.
  std::map<KeyRange, RunList> nodes_;
};

}  // namespace lemark
