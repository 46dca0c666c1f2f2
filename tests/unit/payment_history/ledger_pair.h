#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "snapshot/snapshot_store.h"
#include "testing/simulated_file_system.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {

// Two ledgers that commit the same frames, and must agree on all results and snapshots. The
// first also executes frames that it rolls back, and keeps its state in memory. The second reads its
// snapshots.
class LedgerPair {
 public:
  LedgerPair(const Configuration& genesis, const ExecutionLimits& limits)
      : limits_(limits), first_(genesis, 1), second_(genesis, 2) {
    first_.set_limits(limits);
    second_.set_limits(limits);
  }

  const Ledger& get_ledger() const { return second_; }
  EntryId get_last_id() const { return last_id_; }

  FrameOutput commit_batches(const std::vector<SharedBatch>& batches, bool takes_snapshot = false) {
    const FrameInput input = make_input(batches, takes_snapshot);
    FrameOutput output = first_.execute_frame(input);
    EXPECT_EQ(second_.execute_frame(input).results, output.results);
    if (output.entry_count > 0) last_id_ = {term, output.first_index + output.entry_count - 1};
    first_.commit_through(last_id_.index);
    second_.commit_through(last_id_.index);
    if (!takes_snapshot) return output;
    const BuiltSnapshot built = second_store_.build_snapshot({}, second_.take_deltas().at(0));
    EXPECT_EQ(first_store_.build_snapshot({}, first_.take_deltas().at(0)).snapshot->id, built.snapshot->id);
    second_.replace_stored_references(built.references);
    snapshot_ = built.snapshot;
    return output;
  }

  // Executes each of `frames` with a snapshot point, and rolls all of them back.
  void roll_back_frames(const std::vector<std::vector<SharedBatch>>& frames) {
    for (const auto& batches : frames) first_.execute_frame(make_input(batches, true));
    first_.roll_back_to(last_id_.index);
  }

  // Requires that the last frame has taken a snapshot.
  void restore_snapshot() {
    LoadedSnapshot loaded = second_store_.load_snapshot(snapshot_, last_id_.index);
    second_ = std::move(loaded.ledger);
    second_.set_limits(limits_);
    second_store_.reset_builder(std::move(loaded.builder_state));
  }

  // Of the next frame.
  Term term = 1;
  Timestamp time = test_time;
  FormatVersion version = max_format_version;

 private:
  FrameInput make_input(const std::vector<SharedBatch>& batches, bool takes_snapshot) const {
    return {.term = term,
            .ledger_time = time,
            .control_entries = std::span(&marker_, takes_snapshot ? 1 : 0),
            .batches = batches,
            .ends_with_checkpoint = takes_snapshot,
            .salt_key = SaltKey{},
            .version = version};
  }

  const ControlEntry marker_{EntryKind::snapshot, encode_snapshot_marker(format_version_4)};
  ExecutionLimits limits_;
  SimulatedFileSystem file_system_{1};
  SnapshotStore first_store_{file_system_, "/first"};
  SnapshotStore second_store_{file_system_, "/second"};
  Ledger first_;
  Ledger second_;
  SharedSnapshot snapshot_;
  EntryId last_id_;
};

}  // namespace lemark
