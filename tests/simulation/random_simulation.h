#pragma once

#include "simulation/cluster.h"

namespace lemark::simulation {

// Draws the cluster size, the latencies and the replicas' options from `seed`.
ClusterOptions draw_cluster_options(uint64_t seed);

// Runs clients under random faults. Then exactly a majority is repaired and must serve writes and reads
// while the others keep failing. Finally all are repaired, every transfer must get a final answer, and
// the cluster is audited. Throws SimulationFailure. The cluster must not run afterwards.
void run_random_simulation(SimulatedCluster& cluster);

}  // namespace lemark::simulation
