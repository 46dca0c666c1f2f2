// The execution model finds each bug of execution_mutants.toml, in the simulator and in the audit.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <toml++/toml.h>

#include "audit/ledger_replay.h"
#include "audit/snapshot_directory.h"
#include "mutation/mutant_selector.h"
#include "simulation/cluster_operations.h"
#include "simulation/recovery/disaster.h"
#include "unit/ledger/test_transfers.h"

namespace lemark::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr auto duplicate_window = 20s;

std::vector<std::string> load_mutant_names() {
  std::vector<std::string> names;
  for (const auto& [name, node] : toml::parse_file(LEMARK_MUTANT_TABLE)) names.emplace_back(name.str());
  return names;
}

ClusterOptions make_options() {
  ClusterOptions options = make_cluster_options(3);
  options.replica.genesis.duplicate_window_seconds = duplicate_window.count();
  options.replica.snapshots.interval_entry_count = 1000;
  return options;
}

class ExecutionModelTest : public testing::Test {
 protected:
  ~ExecutionModelTest() override { mutation::get_active_mutant().clear(); }

  // The mutant is active only after the ledger's one snapshot, so the audit from there depends on its
  // content.
  void run_workload(const std::string& mutant_name) {
    commit_transfers({make_transfer("stored", "bank01", "bank03", 5)});
    commit_batch(cluster_, make_transfer_batch(cluster_, "filler", 1000), cluster_.get_replicas());
    cluster_.get_context().run_for(duplicate_window / 4);
    mutation::get_active_mutant() = mutant_name;

    TestTransfer foreign_currency = make_transfer("currency", "bank01", "bank02");
    foreign_currency.currency = "CHF";
    const Timestamp old_time = get_time();
    commit_transfers({make_transfer("stored", "bank01", "bank02"), make_transfer("twice", "bank01", "bank02"),
                      make_transfer("twice", "bank01", "bank02"),
                      make_transfer("foreign", "bank02", "bank03"),
                      make_transfer("zero", "bank01", "bank02", 0), make_transfer("self", "bank01", "bank01"),
                      foreign_currency, make_account_operation(Operation::open_account, "open", "bank01/a"),
                      make_transfer("cap", "bank01", "bank01/a", test_debit_cap_minor - 1006),
                      make_transfer("beyond", "bank01", "bank02"),
                      make_account_operation(Operation::close_statement, "balance", "bank01/a")});
    change_members();
    commit_transfers(
        {make_transfer("raised", "bank01", "bank02"), make_transfer("blocked", "bank01/a", "bank03")});
    for (const char* reference : {"fresh", "zero"}) {
      cluster_.get_context().run_for(duplicate_window * 3 / 5);
      commit_transfers(
          {make_transfer("twice", "bank01/a", "bank02"), make_transfer(reference, "bank01/a", "bank02")});
    }
    reuse_backdated_references();
    violate_conditions();
    TestTransfer expired = make_transfer("expired", "bank01/a", "bank02");
    expired.created_at = old_time;
    commit_transfers({make_transfer("last", "bank01/a", "bank02"), expired});
    wait_until_converged(cluster_, cluster_.get_replicas());
  }

  // Returns the problems of an audit from genesis, followed by those of one from the snapshot.
  std::vector<std::string> audit_disk() {
    const Disaster disaster(cluster_);
    const std::filesystem::path directory = disaster.export_disks(cluster_, to_replica_set(0)).front();

    const auto snapshot = load_certified_snapshot(pool_, context_.genesis, directory / "snapshots");
    std::vector<std::string> messages;
    for (const SharedStoredSnapshot& start : std::vector<SharedStoredSnapshot>{nullptr, snapshot}) {
      for (const Finding& problem : replay_ledger(context_, directory, start).problems)
        messages.push_back(problem.message);
    }
    return messages;
  }

  SimulatedCluster cluster_{make_options()};
  WorkerPool pool_{2};
  std::atomic<uint64_t> audited_bytes_ = 0;
  const AuditContext context_{cluster_.get_options().replica.genesis, {}, pool_, audited_bytes_};

 private:
  Timestamp get_time() { return make_transfer_batch(cluster_, "time")->items.front().fields.created_at; }

  void commit_transfers(std::vector<TestTransfer> transfers) {
    for (TestTransfer& transfer : transfers) {
      if (transfer.created_at == test_time) transfer.created_at = get_time();
    }
    commit_batch(cluster_, make_test_batch("bank01", transfers), cluster_.get_replicas());
  }

  // Both originals are reused after the window of their created_at, and within that of their ledger time.
  void reuse_backdated_references() {
    std::vector transfers{make_transfer("checked", "bank01/a", "bank02"),
                          make_transfer("unchecked", "bank01/a", "bank02")};
    for (TestTransfer& transfer : transfers)
      transfer.created_at = get_time() - Duration(duplicate_window - 1s).count();
    const Timestamp check_time = get_time() - Duration(duplicate_window / 2).count();
    commit_batch(cluster_, make_test_batch("bank01", transfers, {check_time, {true, false}}),
                 cluster_.get_replicas());
    cluster_.get_context().run_for(2s);
    for (TestTransfer& transfer : transfers) transfer.created_at = get_time();
    commit_transfers(transfers);
  }

  // Execution must skip or reject all but the first three transfers and "funding".
  void violate_conditions() {
    const EntryId searched_id = cluster_.get_checker().get_checkpoints().rbegin()->second.id;
    const auto make_payment = [](const char* reference, ShortDigest message, ShortDigest fingerprint,
                                 bool is_flagged, std::optional<EntryId> id = {},
                                 std::optional<LogIndex> duplicate_of = {}) {
      TestTransfer transfer = make_transfer(reference, "bank01/a", "bank02");
      const PaymentIdentity identity{
          message / 10, message, is_flagged, false, {{FingerprintKind::values, fingerprint}}};
      transfer.condition = {true, identity, id, duplicate_of};
      return transfer;
    };
    TestTransfer late = make_transfer("late", "bank01/a", "bank02");
    late.condition = {.is_checked = true, .deadline = 1};
    commit_transfers({late});
    commit_transfers({make_payment("first", 10, 1, false), make_payment("flagged", 20, 2, true, searched_id),
                      make_transfer("spelling", "bank01/a", "bank02"), make_payment("first", 30, 3, false),
                      make_payment("same-message-key", 11, 4, false),
                      make_payment("late-original", 40, 2, false), make_payment("unsearched", 50, 5, true),
                      make_payment("stale-search", 60, 1, false, searched_id),
                      make_payment("foreign-search", 70, 7, false, EntryId{searched_id.term + 9, 1}),
                      make_payment("recorded", 80, 8, false, searched_id, 1),
                      make_transfer(" spelling", "bank01/a", "bank02", 2)});
    TestTransfer transfer = make_transfer("funding", "bank01/a", "bank02");
    transfer.created_at = get_time();
    commit_batch(cluster_, make_stream_batch("bank01", {transfer}, StreamPosition{1, 1}),
                 cluster_.get_replicas());
    transfer.reference = "overtaking";
    TestTransfer marker =
        make_account_operation(Operation::open_account, "lemark-message/00000000000000ff/0", "bank01");
    marker.created_at = get_time();
    cluster_.submit_batch(cluster_.find_leader(), make_test_batch("bank01", {marker}),
                          [](const SubmitUpdate&) {});
    commit_batch(cluster_, make_stream_batch("bank01", {transfer}, StreamPosition{1, 3, true}),
                 cluster_.get_replicas());
  }

  void change_members() {
    Proposal proposal = start_proposal(cluster_.get_options().replica.genesis);
    ++proposal.configuration.members[0].debit_caps[0].amount_minor;
    proposal.configuration.members[2].is_suspended = true;
    bool is_changed = false;
    cluster_.submit_proposal(cluster_.find_leader(), proposal,
                             [&](const Result<std::string>& result) { is_changed = result.index() == 0; });
    wait_until(
        cluster_, [&] { return is_changed; }, "the configuration change");
  }
};

TEST_F(ExecutionModelTest, AcceptsCorrectExecution) {
  run_workload("");
  EXPECT_NO_THROW(audit_ledger(cluster_));
  EXPECT_THAT(audit_disk(), testing::IsEmpty());
}

TEST_F(ExecutionModelTest, RangeRejectsAnEndSnapshotWithAnotherDigest) {
  run_workload("");
  const Disaster disaster(cluster_);
  const std::filesystem::path directory = disaster.export_disks(cluster_, to_replica_set(0)).front();
  const auto end = std::make_shared<StoredSnapshot>(
      *load_certified_snapshot(pool_, context_.genesis, directory / "snapshots"));
  ++end->id.manifest.digest[0];
  EXPECT_THAT(
      replay_ledger(context_, directory, nullptr, {{end->id.last_id.index, end}}).problems,
      ElementsAre(testing::Field(&Finding::message, HasSubstr("is not the one that execution gives"))));
}

class ExecutionMutantTest : public ExecutionModelTest, public testing::WithParamInterface<std::string> {};

TEST_P(ExecutionMutantTest, IsDetected) {
  const auto is_violation = HasSubstr("the execution model finds that entry");
  run_workload(GetParam());
  EXPECT_THAT([&] { audit_ledger(cluster_); }, testing::ThrowsMessage<SimulationFailure>(is_violation));
  EXPECT_THAT(audit_disk(), ElementsAre(is_violation, is_violation));
}

INSTANTIATE_TEST_SUITE_P(All, ExecutionMutantTest, testing::ValuesIn(load_mutant_names()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace lemark::simulation
