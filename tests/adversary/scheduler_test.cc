// A leader that appends no checkpoint cannot keep an expired payment open.

#include <gtest/gtest.h>

#include "adversary/bad_replica/bad_replica.h"
#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"

namespace lemark::adversary {
namespace {

// Returns the leader under which a queued payment has expired. r1 leads when it opens.
ReplicaId expire_payment(std::vector<Attack> attacks) {
  using namespace simulation;  // NOLINT(google-build-using-namespace)
  const auto bad_replica = std::make_shared<BadReplica>(1, 1);
  install_bad_replica(bad_replica);
  ClusterOptions options = make_cluster_options(3);
  options.replica.genesis.rules_version = queue_rules_version;
  SimulatedCluster cluster(options);
  wait_until_converged(cluster, cluster.get_replicas());
  cluster.get_host(cluster.find_leader()).post_call([](Replica& replica) {
    replica.hand_over_leadership(1, [](const auto&) {});
  });
  wait_for_leader(cluster, to_replica_set(1));

  const Timestamp time = cluster.get_context().get_wall_time();
  const TestTransfer payment{
      .created_at = time,
      .amount_minor = 2 * test_debit_cap_minor,
      .condition = {
          .is_checked = true, .deadline = time + Duration(2s).count(), .options = PaymentOptions()}};
  commit_batch(cluster, make_test_batch("bank01", {payment}), to_replica_set(1));
  EXPECT_EQ(cluster.get_host(1).get_status().open_payment_count, 1);
  bad_replica->set_attacks(std::move(attacks));
  wait_until(
      cluster, [&] { return cluster.get_host(0).get_status().open_payment_count == 0; }, "the expiry");
  return cluster.find_leader();
}

TEST(SchedulerMonitorTest, KeepsALeaderThatRunsTheScheduler) { EXPECT_EQ(expire_payment({}), 1); }

TEST(SchedulerMonitorTest, ReplacesALeaderThatDoesNot) {
  EXPECT_NE(expire_payment({{"omit_scheduler_runs", AttackRole::leader, omit_scheduler_runs}}), 1);
}

}  // namespace
}  // namespace lemark::adversary
