// Scripted disasters on the simulator, each of which ends in a recovery from one disk.

#include "simulation/recovery/disaster.h"

#include <gtest/gtest.h>

#include "simulation/cluster_operations.h"
#include "simulation/reconfiguration.h"

namespace lemark::simulation {
namespace {

std::unique_ptr<SimulatedCluster> start_committed_cluster() {
  auto cluster = std::make_unique<SimulatedCluster>(make_cluster_options(3));
  commit_batch(*cluster, make_transfer_batch(*cluster, "first"), cluster->get_replicas());
  wait_until_converged(*cluster, cluster->get_replicas());
  return cluster;
}

// Returns the number of transfers that the recovery kept, and the number after their resubmission.
std::pair<int64_t, int64_t> recover_from(SimulatedCluster& cluster, ReplicaId survivor) {
  Disaster disaster(cluster);
  require_condition(disaster.prepare_recovery(to_replica_set(survivor), false, 3), "nothing was salvaged");
  const auto recovered = disaster.start_cluster(1);
  const auto count_transfers = [&] {
    return std::get<BalanceAnswer>(query_balance(*recovered, recovered->find_leader(), {"bank02", "EUR"}))
        .balance_minor;
  };
  audit_ledger(*recovered);
  const int64_t kept_count = count_transfers();
  disaster.resubmit_batches(*recovered);
  const int64_t final_count = count_transfers();
  disaster.check_lost_entries(*recovered);
  disaster.check_audit(*recovered);
  recovered->get_trace_monitor().finish_validation();
  return {kept_count, final_count};
}

using Counts = std::pair<int64_t, int64_t>;

void wait_for_step_count(SimulatedCluster& cluster, ReplicaId replica, Step step, uint64_t count) {
  const SimulatedHost& host = cluster.get_host(replica);
  const uint64_t expected_count = host.get_step_count(step) + count;
  wait_until(
      cluster, [&] { return host.get_step_count(step) >= expected_count; }, "a step");
}

// The slowest replica can receive the certificate first, and then never co-signs.
ReplicaId wait_for_first_cosigner(SimulatedCluster& cluster) {
  const std::vector<ReplicaId> ids = list_replica_ids(cluster.get_replicas());
  const auto has_cosigned = [&](ReplicaId id) {
    return cluster.get_host(id).get_step_count(Step::cosign_checkpoint) > 0;
  };
  wait_until(
      cluster, [&] { return std::ranges::any_of(ids, has_cosigned); }, "a co-signature");
  return *std::ranges::find_if(ids, has_cosigned);
}

TEST(DisasterTest, KeepsAReceiptedEntryWhoseCertificateIsLost) {
  const auto cluster = start_committed_cluster();
  const ReplicaId leader = cluster->find_leader();
  const ReplicaId survivor = (leader + 1) % 3;
  cluster->get_host((leader + 2) % 3).crash_process(CrashKind::power_loss);
  bool has_receipt = false;
  cluster->submit_batch(leader, make_transfer_batch(*cluster, "second"),
                        [&](const SubmitUpdate& update) { has_receipt = !update.receipts.empty(); });
  wait_for_step_count(*cluster, survivor, Step::cosign_checkpoint, 1);
  cluster->get_host(survivor).crash_process(CrashKind::power_loss);
  wait_until(
      *cluster, [&] { return has_receipt; }, "the receipt");
  EXPECT_EQ(recover_from(*cluster, survivor), Counts(2, 2));
}

TEST(DisasterTest, RevokesALaterTermBelowTheResumeCheckpoint) {
  const auto cluster = start_committed_cluster();
  const ReplicaId leader = cluster->find_leader();
  cluster->get_network().isolate_group(to_replica_set(leader));
  cluster->submit_batch(leader, make_transfer_batch(*cluster, "tail", 30), [](const SubmitUpdate&) {});
  commit_batch(*cluster, make_transfer_batch(*cluster, "lost"), ~to_replica_set(leader));
  EXPECT_EQ(recover_from(*cluster, leader), Counts(31, 32));
}

TEST(DisasterTest, ServesEveryEntryOutsideTheSignedRange) {
  for (const size_t file_position : {0, 1, 4}) {
    SCOPED_TRACE(file_position);
    ClusterOptions options = make_cluster_options(3);
    options.has_archives = false;
    options.replica.snapshots = {.interval_entry_count = 200, .catch_up_entry_count = 100};
    options.replica.history.segment_entry_count = 64;
    options.replica.log.segment_bytes = 4 << 10;
    SimulatedCluster cluster(options);
    for (int count = 0; count < 30; ++count)
      commit_batch(cluster, make_transfer_batch(cluster, fmt::format("old{}", count), 20),
                   cluster.get_replicas());
    cluster.get_context().run_for(3s);
    SimulatedFileSystem& disk = cluster.get_host(0).get_disk();
    const std::filesystem::path directory = options.replica.data_directory / "log";
    std::vector<std::string> names = disk.list_directory(directory);
    std::ranges::sort(names);
    // At least one of these bytes is in a frame.
    for (const uint64_t offset : {1000, 1400}) disk.corrupt_byte(directory / names.at(file_position), offset);
    Disaster disaster(cluster);
    ASSERT_TRUE(disaster.prepare_recovery(0b1, false, 3));
    ASSERT_TRUE(disaster.has_lost_history());
    disaster.check_partial_history(*disaster.start_cluster(1));
  }
}

TEST(DisasterTest, RecoversAtEveryStageOfAConfigurationChange) {
  for (Duration delay = 0ms; delay < 24ms; delay += 1ms) {
    SCOPED_TRACE(delay.count());
    const auto cluster = start_committed_cluster();
    const ReplicaId leader = cluster->find_leader();
    cluster->submit_proposal(leader, make_replica_proposal(*cluster, 0b111, 0b1000),
                             [](const Result<std::string>&) {});
    cluster->get_context().run_for(delay);
    EXPECT_EQ(recover_from(*cluster, leader), Counts(1, 1));
  }
}

TEST(DisasterTest, RecoversAgainBeforeTheFirstRecoveryHasCommitted) {
  for (const bool has_cosigned : {false, true}) {
    const auto cluster = start_committed_cluster();
    Disaster disaster(*cluster);
    ASSERT_TRUE(disaster.prepare_recovery(0b1, false, 3));
    const auto recovered = disaster.start_cluster(1);
    const ReplicaId survivor = has_cosigned ? wait_for_first_cosigner(*recovered) : 3;
    EXPECT_EQ(recover_from(*recovered, survivor), Counts(1, 1));
  }
}

}  // namespace
}  // namespace lemark::simulation
