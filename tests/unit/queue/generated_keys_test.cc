// Generated histories of delegated keys, with rollbacks, snapshots, rotations and disaster recoveries. The
// execution model predicts each entry, and KeyWorkload checks the promises.

#include <random>

#include "testing/key_workload.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

class KeyHistory {
 public:
  KeyHistory(uint64_t seed, std::map<std::string, size_t>& counts) : random_(seed), counts_(counts) {
    for (size_t index = 0; index < member_count; ++index) {
      workloads_.emplace_back(KeyWorkload::Options{format_member_name(index),
                                                   {format_member_name((index + 1) % member_count)},
                                                   /*amount_unit_minor=*/1,
                                                   [this](uint64_t limit) { return draw_below(limit); }});
    }
  }

  void run_history() {
    for (int step = 0; step < 150; ++step) {
      run_step();
      check_new_leaves();
      check_lists(ledgers_.get_follower());
    }
  }

 private:
  static constexpr size_t member_count = 2;

  size_t draw_below(size_t limit) { return random_() % limit; }

  std::vector<SharedBatch> draw_batches() {
    const uint64_t recovery_id = ledgers_.get_ledger().list_committed_keys({"bank01"}).recovery_id;
    std::vector<SharedBatch> batches;
    for (size_t count = draw_below(8); count > 0; --count) {
      batches.push_back(sent_batches_.empty() || draw_below(10) > 0
                            ? sent_batches_.emplace_back(
                                  workloads_[draw_below(member_count)].draw_batch(ledgers_.time, recovery_id))
                            : sent_batches_[draw_below(sent_batches_.size())]);
    }
    return batches;
  }

  void rotate_key(size_t member_index) {
    const std::string key_name = fmt::format("rotated{}", checked_count_);
    ledgers_.change_configuration([&](Configuration& configuration) {
      configuration.members[member_index].public_key = make_test_key(key_name).get_public_key();
    });
    check_new_leaves();
    workloads_[member_index].record_rotation(key_name);
  }

  void recover_ledger() {
    ledgers_.recover_ledger();
    for (KeyWorkload& workload : workloads_) workload.record_recovery();
    ledgers_.time += 6 * one_second;
    for (const MemberRecord& member : ledgers_.get_ledger().get_configuration()->members) {
      if (member.public_key != make_test_key(member.name).get_public_key()) continue;
      TestTransfer command = make_command(
          Operation::resume_payments, fmt::format("resume-{}", checked_count_), member.name, "EUR",
          encode_fields(ledgers_.get_ledger().list_committed_payments({member.name}).pause_id));
      command.created_at = ledgers_.time;
      ledgers_.commit_batches({make_owner_batch({command})});
    }
  }

  void run_step() {
    ledgers_.time += draw_below(2) * draw_below(800) * 1000;
    const size_t choice = draw_below(200);
    if (choice < 8) return ledgers_.restart_follower();
    if (choice < 11) return recover_ledger();
    if (choice < 13) return rotate_key(draw_below(member_count));
    if (choice < 35)
      return ledgers_.roll_back_frame(draw_batches(), [this] { check_lists(ledgers_.get_ledger()); });
    if (choice < 39) ledgers_.time += 50'000 * one_second;
    ledgers_.commit_batches(draw_batches(), draw_below(10) < 7);
  }

  void check_new_leaves() {
    for (const std::vector<Leaf>& leaves = ledgers_.get_leaves(); checked_count_ < leaves.size();
         ++checked_count_) {
      for (KeyWorkload& workload : workloads_) ++counts_[workload.check_leaf(leaves[checked_count_])];
    }
  }

  void check_lists(const Ledger& ledger) const {
    for (size_t index = 0; index < member_count; ++index)
      workloads_[index].check_list(ledger.list_committed_keys({format_member_name(index)}).keys);
  }

  std::mt19937_64 random_;
  std::map<std::string, size_t>& counts_;
  QueueLedgers ledgers_{make_queue_genesis(member_count, 6), {.scheduler_step_count = 1 + draw_below(4)}};
  std::deque<KeyWorkload> workloads_;
  std::vector<SharedBatch> sent_batches_;
  size_t checked_count_ = 0;
};

// LEMARK_HISTORY_COUNT selects a longer run.
TEST(GeneratedKeysTest, NoKeyExceedsItsRights) {
  const char* count_text = std::getenv("LEMARK_HISTORY_COUNT");
  const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : 30;
  std::map<std::string, size_t> counts;
  for (uint64_t seed = 1; seed <= history_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(describe_failure([&] { KeyHistory(seed, counts).run_history(); }), "");
  }
  for (const char* name : {"delegated settled", "delegated queued", "delegated limit of the key exceeded",
                           "delegated no valid approval", "delegated transaction forbidden",
                           "own key already used", "own unknown key", "later settled", "later cancelled"}) {
    RecordProperty(name, std::to_string(counts[name]));
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace lemark
