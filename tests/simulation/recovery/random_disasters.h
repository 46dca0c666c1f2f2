#pragma once

#include "simulation/seed_runner.h"

namespace lemark::simulation {

// Like run_seed, but first loses and recovers the cluster once or twice, under load and random faults.
SeedResult run_disaster_seed(uint64_t seed, bool is_verbose);

}  // namespace lemark::simulation
