// Compares Ledger with NaiveLedger over random frames, rollbacks, commits, snapshots and restores.

#include <gtest/gtest.h>

#include <deque>

#include "snapshot/snapshot_store.h"
#include "testing/simulated_file_system.h"
#include "unit/ledger/naive_ledger.h"

namespace lemark {
namespace {

class RandomizedLedgerTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct ModelState {
    NaiveLedger ledger;
    Timestamp time = 0;
    Digest root{};
  };

  Digest compute_ledger_root() const {
    return compute_root(ledger_.get_tree().get_node_reader(), ledger_.get_tree().get_size());
  }

  void execute_random_frame() {
    ModelState next = states_.back();
    next.time += generator_.draw_below(3) * one_second;
    const std::vector<SharedBatch> batches = generator_.draw_batches(next.time);
    const std::vector<ControlEntry> markers(generator_.draw_below(3) == 0 ? 1 : 0, {EntryKind::snapshot});
    const BatchLookup lookup = look_up_batches(ledger_.get_stored_references(), batches);
    // This makes the lookup stale.
    if (generator_.draw_below(4) == 0) build_next_snapshot();
    const FrameInput input{1, next.time, markers, batches, generator_.draw_below(2) == 0, {}, &lookup};
    const FrameOutput output = ledger_.execute_frame(input);
    ASSERT_TRUE(output.results == next.ledger.execute_frame(input)) << "first_index " << output.first_index;
    ASSERT_EQ(ledger_.get_tree().get_size(), next.ledger.last_index + 1);
    next.root = compute_ledger_root();
    if (output.leaves.size() > 0) states_.push_back(std::move(next));
  }

  void roll_back_random_frames() {
    for (auto count = generator_.draw_below(states_.size()); count > 0; --count) states_.pop_back();
    ledger_.roll_back_to(states_.back().ledger.last_index);
    ASSERT_EQ(compute_ledger_root(), states_.back().root);
  }

  void commit_random_frames() {
    for (auto count = generator_.draw_below(states_.size()); count > 0; --count) states_.pop_front();
    ledger_.commit_through(states_.front().ledger.last_index);
    for (LedgerDelta& delta : ledger_.take_deltas()) deltas_.push_back(std::move(delta));
  }

  void build_next_snapshot() {
    if (deltas_.empty()) return;
    const BuiltSnapshot built = store_.build_snapshot({}, deltas_.front());
    deltas_.pop_front();
    ledger_.replace_stored_references(built.references);
    snapshot_ = built.snapshot;
    store_.remove_unused_pieces();
  }

  void restore_snapshot_at_commit_index() {
    while (!deltas_.empty()) build_next_snapshot();
    if (!snapshot_ || snapshot_->id.last_id.index != states_.front().ledger.last_index) return;
    LoadedSnapshot loaded = store_.load_snapshot(snapshot_, generator_.draw_below(1000));
    ledger_ = std::move(loaded.ledger);
    store_.reset_builder(std::move(loaded.builder_state));
    states_.erase(states_.begin() + 1, states_.end());
    ASSERT_EQ(compute_ledger_root(), states_.back().root);
    ++restore_count_;
  }

  void compare_committed_accounts() const {
    const auto& expected_accounts = states_.front().ledger.accounts;
    for (const auto& [key, latest] : states_.back().ledger.accounts) {
      const auto account = ledger_.find_committed_account(key.first, key.second);
      ASSERT_EQ(account.has_value(), expected_accounts.contains(key)) << key.first;
      if (!account) continue;
      ASSERT_EQ(account->balance_minor, expected_accounts.at(key).balance_minor) << key.first;
      ASSERT_EQ(account->sequence, expected_accounts.at(key).sequence) << key.first;
    }
  }

  const Configuration genesis_ =
      make_genesis(WorkloadGenerator::member_count, 200, WorkloadGenerator::window_seconds);
  WorkloadGenerator generator_{GetParam()};
  SimulatedFileSystem file_system_{GetParam()};
  SnapshotStore store_{file_system_, "/snapshots"};
  std::deque<LedgerDelta> deltas_;
  SharedSnapshot snapshot_;
  int restore_count_ = 0;
  Ledger ledger_{genesis_, GetParam()};
  // The committed state, then the state after each uncommitted frame.
  std::deque<ModelState> states_{{NaiveLedger(genesis_), test_time, compute_ledger_root()}};
};

TEST_P(RandomizedLedgerTest, AgreesWithTheNaiveLedger) {
  for (int step = 0; step < 600 && !HasFatalFailure(); ++step) {
    const uint64_t action = generator_.draw_below(10);
    if (action == 0) {
      roll_back_random_frames();
    } else if (action <= 2) {
      commit_random_frames();
      if (generator_.draw_below(3) == 0) restore_snapshot_at_commit_index();
    } else {
      execute_random_frame();
    }
    compare_committed_accounts();
  }
  EXPECT_GT(restore_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomizedLedgerTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace lemark
