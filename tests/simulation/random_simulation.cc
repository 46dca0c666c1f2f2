#include "simulation/random_simulation.h"

#include "simulation/checked_client.h"
#include "simulation/client.h"
#include "simulation/cluster_operations.h"
#include "simulation/fault_injector.h"
#include "simulation/queue_client.h"
#include "simulation/reconfiguration.h"

namespace lemark::simulation {
namespace {

void draw_replica_options(RandomSource& random, ReplicaOptions& options) {
  if (random.draw_percent(40)) options.genesis.duplicate_window_seconds = random.draw_in_range(2, 8);
  options.log.segment_bytes = random.draw_log_uniform(4 << 10, 256 << 10);
  options.election_timeout = random.draw_duration(200ms, 400ms);
  options.heartbeat_interval = options.election_timeout / random.draw_in_range(4, 8);
  options.checkpoint_interval = random.draw_log_duration(1ms, 128ms);
  options.read_timeout = random.draw_log_duration(500ms, 2s);
  options.frame_target_bytes = random.draw_log_uniform(128, 16 << 10);
  options.frame_cache_bytes = random.draw_log_uniform(1 << 10, 1 << 20);
  options.max_uncommitted_entry_count = random.draw_log_uniform(16, 4096);
  options.max_member_queue_bytes = random.draw_log_uniform(16 << 10, 1 << 20);
  options.min_available_disk_bytes = 4 * options.log.segment_bytes;
  options.min_job_transfer_count = options.frame_target_bytes % 4;
  options.shuffles_components = random.draw_percent(50);
  options.min_sharing_bytes_per_second = random.draw_log_uniform(100, 100'000);
  constexpr std::array topologies{Topology::direct, Topology::direct, Topology::site_relays,
                                  Topology::site_relays, Topology::adaptive};
  options.topology = topologies.at(random.draw_in_range(0, 4));
  options.relays_blocks = random.draw_percent(30);
  options.max_direct_bytes_per_second = random.draw_log_uniform(10'000, 1'000'000);
}

void draw_history_options(RandomSource& random, ClusterOptions& options) {
  if (random.draw_percent(70)) {
    options.replica.snapshots = {.interval_entry_count = random.draw_log_uniform(200, 3200),
                                 .catch_up_entry_count = random.draw_log_uniform(1, 512),
                                 .chunk_bytes = random.draw_log_uniform(256, 8192)};
  }
  HistoryOptions& history = options.replica.history;
  history.segment_entry_count = random.draw_log_uniform(16, 1024);
  history.local_retention_bytes = random.draw_percent(50) ? 0 : 32 << 10;
  history.catalog_page_entry_count = 4;
  history.scrub_interval = random.draw_log_duration(500ms, 8s);
  options.has_archives = random.draw_percent(40);
}

void require_majority_progress(SimulatedCluster& cluster, ReplicaSet majority) {
  SimulationContext& context = cluster.get_context();
  const Duration start_time = context.get_time();
  // With a short duplicate window, a transfer can expire before a leader exists.
  for (int attempt = 0;; ++attempt) {
    const SharedBatch batch = make_transfer_batch(cluster, fmt::format("majority{}", attempt));
    if (!commit_batch(cluster, batch, cluster.get_replicas()).receipts.empty()) break;
    require_condition(context.get_time() < start_time + progress_timeout,
                      "no progress: new transfers expire");
  }
  for (const ReplicaId replica : list_replica_ids(majority)) {
    while (contains_replica(cluster.get_replicas(), replica) &&
           std::holds_alternative<Error>(query_balance(cluster, replica, {"bank01", "EUR"}))) {
      context.run_for(50ms);
      require_condition(context.get_time() < start_time + 2 * progress_timeout,
                        "no progress: r{} answers no read, although the majority {:b} is healthy", replica,
                        majority);
    }
  }
}

}  // namespace

ClusterOptions draw_cluster_options(uint64_t seed) {
  RandomSource random(~seed);
  ClusterOptions options = make_cluster_options(random.draw_element(std::array<size_t, 5>{3, 3, 5, 5, 7}));
  options.seed = seed;
  draw_replica_options(random, options.replica);
  draw_history_options(random, options);
  options.latencies = {.disk_job = random.draw_log_duration(500us, 32ms),
                       .cpu_job = random.draw_log_duration(100us, 4ms),
                       .completion = random.draw_log_duration(10us, 2ms)};
  options.network.max_latency = random.draw_log_duration(200us, 20ms);
  options.network.min_latency = options.network.max_latency / 8;
  if (random.draw_percent(40)) {
    options.network.loss_percent = random.draw_in_range(0, 3);
    options.network.duplication_percent = random.draw_in_range(0, 3);
    options.network.reorder_percent = random.draw_in_range(0, 5);
  }
  options.loses_trace_tails = random.draw_percent(25);
  options.changes_replicas = random.draw_percent(35);
  options.damages_majority = random.draw_percent(10);
  // The validator bounds a lost tail by the signer state at the next start, which must therefore be the
  // latest.
  options.reverts_replica = !options.loses_trace_tails && random.draw_percent(35);
  return options;
}

void run_random_simulation(SimulatedCluster& cluster) {
  SimulationContext& context = cluster.get_context();
  RandomSource& random = context.get_random();
  const WorkloadOptions workload{.max_request_interval = random.draw_log_duration(100ms, 800ms),
                                 .max_batch_transfer_count = random.draw_log_uniform(1, 8),
                                 .max_payload_bytes = random.draw_log_uniform(1, 256),
                                 .read_percent = random.draw_in_range(10, 60)};
  std::deque<SimulatedClient> clients;
  for (size_t member_index = 0; member_index < 3; ++member_index)
    clients.emplace_back(cluster, member_index, workload);
  std::deque<CheckedClient> checked_clients;
  for (size_t member_index = 0; member_index < 3 && cluster.get_options().has_checked_clients; ++member_index)
    checked_clients.emplace_back(cluster, member_index);
  std::deque<QueueClient> queue_clients;
  for (size_t member_index = 0; member_index < 3 && cluster.get_options().has_queue_clients; ++member_index)
    queue_clients.emplace_back(cluster, member_index);
  FaultInjector injector(cluster);
  ReconfigurationWorkload reconfiguration(cluster, injector);
  context.run_for(random.draw_duration(2s, 10s));

  reconfiguration.stop_new_changes();
  context.increment_counter(
      fmt::format("run.replicas_{}", cluster.get_options().replica.genesis.replicas.size()));
  if (cluster.get_options().damages_majority &&
      !cluster.contains_all_majorities(injector.get_undamaged_replicas())) {
    context.increment_counter("run.damaged_majority");
    injector.protect_replicas(~ReplicaSet{0});
    context.run_for(3s);
    return cluster.get_trace_monitor().finish_validation();
  }
  const bool is_new_cluster = !cluster.contains_all_majorities(injector.get_undamaged_replicas());
  const ReplicaSet majority =
      draw_quorum(cluster, is_new_cluster ? cluster.get_replicas() : injector.get_undamaged_replicas());
  injector.protect_replicas(majority);
  supply_missing_histories(cluster, majority);
  if (is_new_cluster || random.draw_percent(50)) injector.isolate_unprotected_replicas();
  vouch_for_bare_majority(cluster, majority);
  require_majority_progress(cluster, majority);

  injector.protect_replicas(~ReplicaSet{0});
  supply_missing_histories(cluster, cluster.get_replicas());
  wait_until(
      cluster, [&] { return reconfiguration.is_idle(); }, "the end of the last configuration change");
  for (CheckedClient& client : checked_clients) client.stop_new_payments();
  for (QueueClient& client : queue_clients) client.stop_new_payments();
  finish_workload(cluster, clients);
  finish_workload(cluster, queue_clients);
  finish_workload(cluster, checked_clients);
  audit_ledger(cluster);
  for (const CheckedClient& client : checked_clients) client.check_payments();
  for (const QueueClient& client : queue_clients) client.check_payments();
  cluster.get_trace_monitor().finish_validation();
  // Operators are alerted to these, so a cluster of correct replicas must have none.
  for (const auto& [name, count] : context.get_counters()) {
    require_condition(
        !name.starts_with("rejected_") && name != "peer_throttled" && name != "leader_ignored_clients",
        "a correct replica caused {} {} times", name, count);
  }
}

}  // namespace lemark::simulation
