#include "simulation/recovery/random_disasters.h"

#include "common/codec.h"
#include "operations/original_payment.h"
#include "simulation/client.h"
#include "simulation/cluster_operations.h"
#include "simulation/coverage.h"
#include "simulation/queue_client.h"
#include "simulation/random_simulation.h"
#include "simulation/reconfiguration.h"
#include "simulation/recovery/disaster.h"
#include "simulation/return_client.h"

namespace lemark::simulation {
namespace {

// The clients that run before the disasters, besides those of plain transfers.
enum class EarlyClients : uint8_t { none, queues, returns };

// Returns a minority, which may have been cut off for some time. The cluster must not run afterwards, since
// its events refer to the destroyed workload.
ReplicaSet run_until_disaster(SimulatedCluster& cluster, EarlyClients early_clients) {
  SimulationContext& context = cluster.get_context();
  RandomSource& random = context.get_random();
  std::deque<SimulatedClient> clients;
  for (size_t member_index = 0; member_index < 3; ++member_index)
    clients.emplace_back(cluster, member_index, WorkloadOptions{random.draw_log_duration(25ms, 400ms)});
  std::deque<QueueClient> queue_clients;
  for (size_t member_index = 0; member_index < 3 && early_clients == EarlyClients::queues; ++member_index)
    queue_clients.emplace_back(cluster, member_index);
  std::optional<ReturnClient> return_client;
  if (early_clients == EarlyClients::returns) return_client.emplace(cluster);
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

// No member has resumed since the recovery, and any payment of a QueueClient may have been cancelled before
// it.
void check_queued_payments_wait(SimulatedCluster& recovered, LogIndex resume_index, SeedResult& result) {
  for (LogIndex index = resume_index + 1; const auto leaf = recovered.get_checker().find_leaf(index);
       ++index) {
    const auto* body = std::get_if<TransferBody>(&leaf->body);
    if (body == nullptr || !body->fields.reference.starts_with("queued-")) continue;
    require_condition(!is_settled_transfer(*leaf), "payment {} has settled at index {} before a resumption",
                      body->fields.reference, index);
    if (is_opening_event(*leaf)) ++result.counters["recovery.reopened_payment"];
  }
}

uint64_t read_pause_id(SimulatedCluster& cluster) {
  for (int attempt = 0; attempt < 30; ++attempt) {
    const auto result = std::make_shared<std::optional<Result<OpenPaymentsAnswer>>>();
    cluster.send_request(wait_for_leader(cluster, cluster.get_replicas()), [result](Replica& replica) {
      replica.list_open_payments(
          {"bank01"}, [result](Result<OpenPaymentsAnswer> answer) { *result = std::move(answer); });
    });
    if (!cluster.get_context().run_until([&] { return result->has_value(); }, 1s)) continue;
    if (const auto* answer = std::get_if<OpenPaymentsAnswer>(&result->value())) return answer->pause_id;
  }
  require_condition(false, "no replica lists the open payments of {}", "bank01");
  return 0;
}

// bank01 resumes, and then a payment arrives that it created just before, which a lost ledger with a fast
// clock may have cancelled. `pause_ids` has those that bank01 has read, also in earlier epochs.
void check_late_payment_waits(SimulatedCluster& recovered, std::vector<uint64_t>& pause_ids) {
  SimulationContext& context = recovered.get_context();
  size_t request_count = 0;
  const auto commit_request = [&](TestTransfer request) {
    request.reference = fmt::format("late-{}-{}", pause_ids.size(), request_count++);
    const SubmitUpdate update = commit_batch(recovered, make_stream_batch("bank01", {request}, std::nullopt),
                                             recovered.get_replicas());
    require_condition(!update.receipts.empty(), "request {} has no receipt", request.reference);
    const Leaf leaf = parse_leaf(update.receipts.front().receipts.leaves.get_leaf(0));
    return std::get<TransferBody>(leaf.body).result.outcome;
  };
  const auto try_resume = [&](uint64_t pause_id) {
    return commit_request({.operation = Operation::resume_payments,
                           .created_at = context.get_wall_time(),
                           .creditor_account = "",
                           .amount_minor = 0,
                           .payload = std::string(to_string_view(encode_fields(pause_id)))}) ==
           Outcome::settled;
  };
  context.run_for(context.get_random().draw_duration(1ms, 8s));
  const TestTransfer payment{.created_at = context.get_wall_time() - 1,
                             .amount_minor = 1,
                             .condition = {.is_checked = true, .options = PaymentOptions{}}};
  for (const uint64_t pause_id : pause_ids)
    require_condition(!try_resume(pause_id), "pause ID {} of an earlier epoch has resumed", pause_id);
  pause_ids.push_back(read_pause_id(recovered));
  require_condition(try_resume(pause_ids.back()), "the current pause ID {} has no effect", pause_ids.back());
  require_condition(commit_request(payment) == Outcome::queued && !try_resume(pause_ids.back()),
                    "a payment that is dated before the resumption of pause {} does not wait",
                    pause_ids.back());
  pause_ids.push_back(read_pause_id(recovered));
  require_condition(pause_ids.back() != 0, "{} is not paused again", "bank01");
  context.increment_counter("recovery.late_payment");
}

void add_result(SimulatedCluster& cluster, SeedResult& result) {
  result.fingerprint += cluster.get_context().get_fingerprint();
  for (const auto& [name, count] : collect_counters(cluster)) result.counters[name] += count;
}

void run_disasters(const ClusterOptions& options, EarlyClients early_clients, SeedResult& result) {
  RandomSource random(options.seed);
  auto cluster = std::make_unique<SimulatedCluster>(options);
  std::vector<uint64_t> pause_ids;
  for (auto count = random.draw_in_range(1, 2); count > 0; --count) {
    const ReplicaSet survivors = run_until_disaster(*cluster, early_clients);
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
    check_queued_payments_wait(*recovered, disaster.get_recovery().resume_id.index, result);
    disaster.check_lost_entries(*recovered);
    disaster.check_audit(*recovered);
    if (early_clients == EarlyClients::queues) check_late_payment_waits(*recovered, pause_ids);
    cluster = std::move(recovered);
  }
  run_random_simulation(*cluster);
  add_result(*cluster, result);
}

// The clients of `options` run after the disasters.
SeedResult try_run_disasters(ClusterOptions options, EarlyClients early_clients, bool is_verbose) {
  options.is_verbose = is_verbose;
  SeedResult result{.seed = options.seed};
  try {
    run_disasters(options, early_clients, result);
  } catch (const std::runtime_error& failure) {
    result.failure = failure.what();
  }
  return result;
}

}  // namespace

SeedResult run_disaster_seed(uint64_t seed, bool is_verbose) {
  return try_run_disasters(draw_cluster_options(seed), EarlyClients::none, is_verbose);
}

SeedResult run_queue_disaster_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.has_queue_clients = seed % 2 == 0;
  options.replica.genesis.rules_version = queue_rules_version;
  return try_run_disasters(options, options.has_queue_clients ? EarlyClients::none : EarlyClients::queues,
                           is_verbose);
}

SeedResult run_return_disaster_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.replica.genesis.rules_version = return_rules_version;
  return try_run_disasters(options, EarlyClients::returns, is_verbose);
}

}  // namespace lemark::simulation
