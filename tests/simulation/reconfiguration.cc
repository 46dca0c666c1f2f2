#include "simulation/reconfiguration.h"

#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

constexpr int min_voter_count = 3;
constexpr int max_running_replica_count = 9;

}  // namespace

ReconfigurationWorkload::ReconfigurationWorkload(SimulatedCluster& cluster, FaultInjector& injector)
    : cluster_(cluster), injector_(injector), random_(cluster.get_context().get_random()) {
  if (cluster.get_options().changes_replicas) schedule_next_attempt();
}

bool ReconfigurationWorkload::is_idle() const {
  return !proposal_ || proposal_->configuration.number <= cluster_.get_configurations().get_latest().number;
}

void ReconfigurationWorkload::schedule_next_attempt() {
  cluster_.get_context().schedule_event(random_.draw_log_duration(8ms, 512ms), [this] {
    if (is_idle() && !is_stopped_) {
      const Proposal proposal = draw_proposal();
      // Governors do not hand the ledger to replicas of which a majority has lost its disks.
      const ReplicaSet undamaged_replicas = injector_.get_undamaged_replicas();
      if (cluster_.contains_all_majorities(undamaged_replicas) &&
          contains_majority(undamaged_replicas, proposal.configuration.get_voters())) {
        proposal_ = proposal;
      }
    }
    if (!is_idle()) submit_current_proposal();
    schedule_next_attempt();
  });
}

void ReconfigurationWorkload::submit_current_proposal() {
  const ReplicaId leader = cluster_.find_leader();
  const ReplicaId replica = leader != no_replica ? leader : random_.draw_replica(cluster_.get_replicas());
  cluster_.submit_proposal(replica, *proposal_, [](const Result<std::string>& /*result*/) {});
}

Proposal ReconfigurationWorkload::draw_proposal() {
  const ReplicaSet replicas = cluster_.get_replicas();
  const ReplicaSet voters = cluster_.get_configurations().get_latest().get_voters();
  const ReplicaSet learners = replicas & ~voters;
  const int replica_count = std::popcount(replicas);
  const auto unused_id =
      static_cast<ReplicaId>(std::bit_width(cluster_.get_configurations().get_used_replicas()));
  if (replica_count < max_running_replica_count && unused_id + 3 <= max_replica_count &&
      random_.draw_percent(learners == 0 ? 80 : 20)) {
    const auto added_count = random_.draw_in_range(1, std::min(3, max_running_replica_count - replica_count));
    return make_replica_proposal(cluster_, voters,
                                 learners | ((ReplicaSet{1} << added_count) - 1) << unused_id);
  }
  if (learners != 0 && random_.draw_percent(25)) {
    return make_replica_proposal(cluster_, voters,
                                 learners & ~to_replica_set(random_.draw_replica(learners)));
  }
  const ReplicaSet next_voters =
      random_.draw_subset(replicas, static_cast<int>(random_.draw_in_range(min_voter_count, replica_count)));
  return make_replica_proposal(cluster_, next_voters, replicas & ~next_voters);
}

Proposal make_replica_proposal(const SimulatedCluster& cluster, ReplicaSet voters, ReplicaSet learners) {
  Proposal proposal = start_proposal(cluster.get_configurations().get_latest());
  proposal.configuration.replicas.clear();
  for (const ReplicaId id : list_replica_ids(voters | learners)) {
    proposal.configuration.replicas.emplace_back(make_test_replica(id)).is_voter =
        contains_replica(voters, id);
  }
  return proposal;
}

ReplicaSet draw_quorum(SimulatedCluster& cluster, ReplicaSet candidates) {
  ReplicaSet quorum = 0;
  for (const ReplicaSet voters : cluster.list_voter_sets()) {
    const int missing_count = std::popcount(voters) / 2 + 1 - std::popcount(quorum & voters);
    quorum |= cluster.get_context().get_random().draw_subset(candidates & voters & ~quorum,
                                                             std::max(missing_count, 0));
  }
  return quorum;
}

void supply_missing_histories(SimulatedCluster& cluster, ReplicaSet replicas) {
  const uint64_t latest_number = cluster.get_configurations().get_latest().number;
  const std::vector<ReplicaId> ids = list_replica_ids(replicas);
  for (const ReplicaId id : ids) {
    SimulatedHost& host = cluster.get_host(id);
    const auto is_informed_peer = [&](ReplicaId peer) {
      SimulatedHost& peer_host = cluster.get_host(peer);
      return host.accepts_peer(peer) && peer_host.is_running() &&
             peer_host.get_status().configuration_number == latest_number;
    };
    if (latest_number == 0 || std::ranges::any_of(ids, is_informed_peer)) continue;
    cluster.get_context().increment_counter("run.history_supplied");
    host.set_configuration_history(cluster.get_configurations());
    host.crash_process(CrashKind::kill);
    host.start_process();
  }
}

}  // namespace lemark::simulation
