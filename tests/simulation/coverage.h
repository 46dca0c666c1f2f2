#pragma once

#include "simulation/cluster.h"

namespace lemark::simulation {

// The counters of the run, and "step.<rule>" for each rule of the spec that a replica has taken.
Counters collect_counters(SimulatedCluster& cluster);

// Returns the rules of the spec and the rare paths of the code that are missing in `counters`.
std::vector<std::string> list_uncovered_counters(const Counters& counters);

}  // namespace lemark::simulation
