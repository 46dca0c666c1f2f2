#include "simulation/recovery/random_disasters.h"

#include "simulation/client.h"
#include "simulation/cluster_operations.h"
#include "simulation/coverage.h"
#include "simulation/random_simulation.h"
#include "simulation/reconfiguration.h"
#include "simulation/recovery/disaster.h"

namespace lemark::simulation {
namespace {

// Returns a minority, which may have been cut off for some time. The cluster must not run afterwards, since
// its events refer to the destroyed workload.
ReplicaSet run_until_disaster(SimulatedCluster& cluster) {
  SimulationContext& context = cluster.get_context();
  RandomSource& random = context.get_random();
  std::deque<SimulatedClient> clients;
  for (size_t member_index = 0; member_index < 3; ++member_index)
    clients.emplace_back(cluster, member_index, WorkloadOptions{random.draw_log_duration(25ms, 400ms)});
  FaultInjector injector(cluster);
  ReconfigurationWorkload reconfiguration(cluster, injector);
  context.run_for(random.draw_duration(1s, 4s));

  const ReplicaSet replicas = cluster.get_replicas();
  const ReplicaId leader = cluster.find_leader(replicas);
  const auto survivor_count = static_cast<int>(random.draw_in_range(1, std::popcount(replicas) / 2));
  const ReplicaSet survivors = leader != no_replica && random.draw_percent(30)
                                   ? to_replica_set(leader)
                                   : random.draw_subset(replicas, survivor_count);
  if (random.draw_percent(70)) {
    cluster.get_network().isolate_group(survivors);
    context.run_for(random.draw_duration(0ms, 1500ms));
  }
  return survivors;
}

// Either every new replica starts from the salvaged log, or some must fetch it. Power fails meanwhile.
std::unique_ptr<SimulatedCluster> start_with_power_losses(const Disaster& disaster, size_t copy_count) {
  auto cluster = disaster.start_cluster(copy_count);
  RandomSource& random = cluster->get_context().get_random();
  for (auto count = random.draw_in_range(0, 8); count > 0; --count) {
    SimulatedHost& host = cluster->get_host(random.draw_replica(cluster->get_replicas()));
    host.crash_at_trace_event(random.draw_log_uniform(1, 64), CrashKind::power_loss);
    cluster->get_context().run_for(random.draw_log_duration(8ms, 512ms));
    host.clear_faults();
    host.start_process();
  }
  // A replica that misses the first certificate has a lost signer state, which can leave a bare majority.
  const std::vector<ReplicaId> ids = list_replica_ids(cluster->get_replicas());
  const auto is_healthy = [&](ReplicaId id) {
    return cluster->get_host(id).is_running() && cluster->get_host(id).get_status().is_healthy;
  };
  if (cluster->get_context().run_until([&] { return std::ranges::all_of(ids, is_healthy); }, 10s))
    return cluster;
  ReplicaSet usable_replicas = 0;
  for (const ReplicaId id : ids) {
    SimulatedHost& host = cluster->get_host(id);
    if (host.is_running() && host.get_status().role != "recovering") usable_replicas |= to_replica_set(id);
  }
  vouch_for_bare_majority(*cluster, usable_replicas);
  return cluster;
}

void add_result(SimulatedCluster& cluster, SeedResult& result) {
  result.fingerprint += cluster.get_context().get_fingerprint();
  for (const auto& [name, count] : collect_counters(cluster)) result.counters[name] += count;
}

void run_disasters(const ClusterOptions& options, SeedResult& result) {
  RandomSource random(options.seed);
  auto cluster = std::make_unique<SimulatedCluster>(options);
  for (auto count = random.draw_in_range(1, 2); count > 0; --count) {
    const ReplicaSet survivors = run_until_disaster(*cluster);
    Disaster disaster(*cluster);
    add_result(*cluster, result);
    const size_t replica_count = random.draw_percent(70) ? 3 : 5;
    const bool uses_archives = random.draw_percent(70);
    if (!disaster.prepare_recovery(survivors, uses_archives, replica_count)) return;
    // No replica can serve entries that nothing stores. Both recoveries that the operator then has are
    // checked.
    if (disaster.has_lost_history()) {
      ++result.counters["recovery.lost_history"];
      disaster.check_partial_history(*start_with_power_losses(disaster, 1));
      if (!disaster.prepare_recovery(survivors, uses_archives, replica_count, /*starts_at_genesis=*/true))
        return;
    }
    ++result.counters["recovery.prepared"];
    auto recovered = start_with_power_losses(disaster, random.draw_in_range(1, replica_count));
    audit_ledger(*recovered);
    disaster.resubmit_batches(*recovered);
    disaster.check_lost_entries(*recovered);
    disaster.check_audit(*recovered);
    cluster = std::move(recovered);
  }
  run_random_simulation(*cluster);
  add_result(*cluster, result);
}

}  // namespace

SeedResult run_disaster_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.is_verbose = is_verbose;
  SeedResult result{.seed = seed};
  try {
    run_disasters(options, result);
  } catch (const std::runtime_error& failure) {
    result.failure = failure.what();
  }
  return result;
}

}  // namespace lemark::simulation
