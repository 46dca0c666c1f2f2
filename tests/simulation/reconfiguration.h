#pragma once

#include "simulation/fault_injector.h"

namespace lemark::simulation {

// Proposes random changes of the replicas, one at a time, if the cluster's options have changes_replicas.
// A change of the voters can replace any number of them at once.
class ReconfigurationWorkload {
 public:
  ReconfigurationWorkload(SimulatedCluster& cluster, FaultInjector& injector);

  // The current proposal is still retried.
  void stop_new_changes() { is_stopped_ = true; }
  bool is_idle() const;

 private:
  void schedule_next_attempt();
  void submit_current_proposal();
  Proposal draw_proposal();

  SimulatedCluster& cluster_;
  FaultInjector& injector_;
  RandomSource& random_;
  std::optional<Proposal> proposal_;
  bool is_stopped_ = false;
};

// The proposal after the cluster's latest configuration in which `voters` vote and `learners` do not.
Proposal make_replica_proposal(const SimulatedCluster& cluster, ReplicaSet voters, ReplicaSet learners);

// A random subset of `candidates` with a majority of each voter set, and few other replicas.
ReplicaSet draw_quorum(SimulatedCluster& cluster, ReplicaSet candidates);

// Does what an operator must do for a replica that can reach no peer with the latest history: restarts it
// with that history. Considers only `replicas`, which are running, and their links with each other.
void supply_missing_histories(SimulatedCluster& cluster, ReplicaSet replicas);

}  // namespace lemark::simulation
