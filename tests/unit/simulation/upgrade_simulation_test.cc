#include <gtest/gtest.h>

#include "simulation/random_simulation.h"
#include "simulation/seed_runner.h"

namespace lemark::simulation {
namespace {

SeedResult run_seed_with_upgrade(uint64_t seed, bool /*is_verbose*/) {
  SimulatedCluster cluster(draw_cluster_options(seed));
  for (const ReplicaId replica : list_replica_ids(cluster.get_replicas())) {
    SimulatedHost& host = cluster.get_host(replica);
    // Seeds after the first 150 start at version 4.
    host.set_outdated_peers(cluster.get_replicas(), seed <= 150 ? guarded_format_version : format_version_4);
    cluster.get_context().schedule_event(std::chrono::milliseconds(1000 * (1 + seed % 8) + 100 * replica),
                                         [&host] { host.set_outdated_peers(0); });
  }
  try {
    run_random_simulation(cluster);
  } catch (const SimulationFailure& failure) {
    return {.seed = seed, .failure = failure.what()};
  }
  return {.seed = seed};
}

TEST(UpgradeSimulationTest, PromisesHoldBeforeAndAcrossTheActivation) {
  const auto check_result = [](const SeedResult& result) {
    EXPECT_EQ(result.failure, "") << "seed " << result.seed;
  };
  run_seeds(1, 200, 2, check_result, run_seed_with_upgrade);
}

}  // namespace
}  // namespace lemark::simulation
