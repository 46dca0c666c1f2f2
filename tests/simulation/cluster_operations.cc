#include "simulation/cluster_operations.h"

namespace lemark::simulation {
namespace {

std::string describe_replicas(SimulatedCluster& cluster) {
  std::string text;
  for (const ReplicaId replica : list_replica_ids(cluster.get_replicas())) {
    SimulatedHost& host = cluster.get_host(replica);
    text += fmt::format("\n  r{}{}: ", replica, host.is_damaged() ? " (damaged)" : "");
    if (!host.is_running()) {
      text += "down";
      continue;
    }
    const ReplicaStatus status = host.get_status();
    text += fmt::format("{} term={} leader={} last={} checkpoint={} durable={} commit={} {}", status.role,
                        status.term, status.leader, status.last_index, status.last_checkpoint_index,
                        status.durable_index, status.commit_index, status.health_detail);
  }
  return text;
}

void check_deadline(SimulatedCluster& cluster, Duration start_time, std::string_view description) {
  const Duration time = cluster.get_context().get_time();
  if (time - start_time < progress_timeout) return;
  throw SimulationFailure(fmt::format("at {} us: no progress: timed out waiting for {}{}", time.count(),
                                      description, describe_replicas(cluster)));
}

template <typename Answer>
Result<Answer> wait_for_answer(SimulatedCluster& cluster,
                               const std::function<void(Callback<Answer>)>& send_query) {
  const auto answer = std::make_shared<std::optional<Result<Answer>>>();
  send_query([answer](Result<Answer> result) { *answer = std::move(result); });
  cluster.get_context().run_until([&] { return answer->has_value(); },
                                  2 * cluster.get_options().replica.read_timeout);
  return answer->value_or(Error(ErrorCode::unavailable, "the replica did not answer"));
}

// Asks for the receipts that the checker lacks. Each index has a fixed replica, so that all must repair their
// history. An entry's term is found by trying the terms from its predecessor's on. Returns whether any
// receipt was missing.
bool fetch_missing_receipts(SimulatedCluster& cluster, const std::shared_ptr<std::vector<Term>>& terms) {
  constexpr size_t max_query_count = 512;
  const std::vector<ReplicaId> replicas = list_replica_ids(cluster.get_replicas());
  const auto query_count = std::make_shared<size_t>(0);
  for (LogIndex index = 1; index < terms->size() && *query_count < max_query_count; ++index) {
    const std::optional<Leaf> leaf = cluster.get_checker().find_leaf(index);
    (*terms)[index] = leaf ? leaf->id.term : std::max({Term{1}, (*terms)[index - 1], (*terms)[index]});
    if (leaf) continue;
    ++*query_count;
    const EntryId id{(*terms)[index], index};
    const ReplicaId replica = replicas[index % replicas.size()];
    cluster.read_status(replica, {id, true}, [=, &cluster](const Result<StatusAnswer>& result) {
      --*query_count;
      const auto* answer = std::get_if<StatusAnswer>(&result);
      if (answer != nullptr && answer->status == TransferStatus::invalid)
        (*terms)[index] = cluster.find_next_led_term(id.term);
    });
  }
  if (*query_count == 0) return false;
  cluster.get_context().run_until([&] { return *query_count == 0; }, 1s);
  cluster.get_context().run_for(20ms);
  return true;
}

}  // namespace

void wait_until(SimulatedCluster& cluster, const std::function<bool()>& condition,
                std::string_view description) {
  const Duration start_time = cluster.get_context().get_time();
  if (!cluster.get_context().run_until(condition, progress_timeout))
    check_deadline(cluster, start_time, description);
}

ReplicaId wait_for_leader(SimulatedCluster& cluster, ReplicaSet candidates) {
  const auto has_ready_leader = [&] {
    const ReplicaId leader = cluster.find_leader(candidates);
    if (leader == no_replica) return false;
    const ReplicaStatus status = cluster.get_host(leader).get_status();
    return status.commit_index == status.last_index && status.commit_index > 0;
  };
  wait_until(cluster, has_ready_leader, "a leader");
  return cluster.find_leader(candidates);
}

void wait_until_converged(SimulatedCluster& cluster, ReplicaSet replicas) {
  const std::vector<ReplicaId> ids = list_replica_ids(replicas);
  const auto has_converged = [&] {
    const ReplicaId leader = cluster.find_leader(replicas);
    if (leader == no_replica) return false;
    const ReplicaStatus expected = cluster.get_host(leader).get_status();
    return std::ranges::all_of(ids, [&](ReplicaId replica) {
      if (!cluster.get_host(replica).is_running()) return false;
      const ReplicaStatus status = cluster.get_host(replica).get_status();
      return status.is_healthy && status.term == expected.term &&
             status.commit_index == expected.last_index && status.last_index == expected.last_index &&
             status.durable_index == expected.last_index;
    });
  };
  wait_until(cluster, has_converged, "healthy replicas with equal logs");
}

void vouch_for_bare_majority(SimulatedCluster& cluster, ReplicaSet replicas) {
  const std::vector<ReplicaId> ids = list_replica_ids(replicas & cluster.get_replicas());
  const auto is_redundant = [&](ReplicaId id) {
    return cluster.contains_all_majorities(replicas & ~to_replica_set(id));
  };
  if (std::ranges::all_of(ids, is_redundant)) return;
  for (const ReplicaId id : ids) cluster.get_host(id).vouch_for_signer();
}

SharedBatch make_transfer_batch(SimulatedCluster& cluster, std::string_view prefix, size_t transfer_count) {
  std::vector<TestTransfer> transfers;
  transfers.reserve(transfer_count);
  for (size_t number = 0; number < transfer_count; ++number) {
    transfers.push_back({.reference = fmt::format("{}-{}", prefix, number),
                         .created_at = cluster.get_context().get_wall_time(),
                         .amount_minor = 1});
  }
  return make_test_batch("bank01", transfers);
}

SubmitUpdate commit_batch(SimulatedCluster& cluster, const SharedBatch& batch, ReplicaSet replicas) {
  SimulationContext& context = cluster.get_context();
  const auto answer = std::make_shared<std::optional<SubmitUpdate>>();
  for (const Duration start_time = context.get_time(); !answer->has_value();) {
    check_deadline(cluster, start_time, "a final answer to a batch");
    if (const ReplicaId leader = cluster.find_leader(replicas); leader != no_replica) {
      cluster.submit_batch(leader, batch, [answer](SubmitUpdate update) {
        if (update.is_final && !update.error) *answer = std::move(update);
      });
    }
    context.run_until([&] { return answer->has_value(); }, 100ms);
  }
  return answer->value();
}

Result<BalanceAnswer> query_balance(SimulatedCluster& cluster, ReplicaId replica, const BalanceQuery& query) {
  return wait_for_answer<BalanceAnswer>(cluster, [&](Callback<BalanceAnswer> callback) {
    cluster.read_balance(replica, query, std::move(callback));
  });
}

Result<StatusAnswer> query_status(SimulatedCluster& cluster, ReplicaId replica, const StatusQuery& query) {
  return wait_for_answer<StatusAnswer>(cluster, [&](Callback<StatusAnswer> callback) {
    cluster.read_status(replica, query, std::move(callback));
  });
}

Result<WatchAnswer> query_feed(SimulatedCluster& cluster, ReplicaId replica, const WatchQuery& query) {
  return wait_for_answer<WatchAnswer>(cluster, [&](Callback<WatchAnswer> callback) {
    cluster.read_feed(replica, query, std::move(callback));
  });
}

void audit_ledger(SimulatedCluster& cluster) {
  wait_until_converged(cluster, cluster.get_replicas());
  LogIndex last_index = cluster.get_host(cluster.find_leader()).get_status().commit_index;
  require_condition(last_index >= cluster.get_checker().get_known_commit_index(),
                    "P1: the final ledger ends at index {}, but a client saw commit index {}", last_index,
                    cluster.get_checker().get_known_commit_index());
  const Duration start_time = cluster.get_context().get_time();
  for (const ReplicaId replica : list_replica_ids(cluster.get_replicas())) {
    while (std::holds_alternative<Error>(query_balance(cluster, replica, {"bank02", "EUR"}))) {
      cluster.get_context().run_for(100ms);
      check_deadline(cluster, start_time, fmt::format("a balance from r{}", replica));
    }
  }
  // A late transfer can have committed during those reads.
  last_index = std::max(last_index, cluster.get_checker().get_known_commit_index());
  const auto terms = std::make_shared<std::vector<Term>>(last_index + 1);
  while (fetch_missing_receipts(cluster, terms))
    check_deadline(cluster, start_time, "the receipts of all entries");
  // A CheckedClient's repeated attempts can still be in flight, and their answers need the later entries.
  if (cluster.get_options().has_checked_clients || cluster.get_options().has_queue_clients) {
    const ReplicaId leader = cluster.find_leader();
    if (leader == no_replica || cluster.get_host(leader).get_status().last_index > last_index)
      return audit_ledger(cluster);
  }
  cluster.get_checker().check_history(last_index);
}

}  // namespace lemark::simulation
