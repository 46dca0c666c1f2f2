#pragma once

#include "simulation/seed_runner.h"

namespace lemark::simulation {

// Like run_seed, but first loses and recovers the cluster once or twice, under load and random faults.
SeedResult run_disaster_seed(uint64_t seed, bool is_verbose);

// The same with queued payments: before the disasters for an odd seed, and after them for an even one.
SeedResult run_queue_disaster_seed(uint64_t seed, bool is_verbose);
// The same with returns before the disasters, which their senders repeat afterwards.
SeedResult run_return_disaster_seed(uint64_t seed, bool is_verbose = false);

}  // namespace lemark::simulation
