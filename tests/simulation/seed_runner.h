#pragma once

#include "simulation/cluster.h"

namespace lemark::simulation {

struct SeedResult {
  uint64_t seed = 0;
  std::string failure;  // Empty if the seed passed.
  uint64_t fingerprint = 0;
  Counters counters;
};

// Runs the random simulation of `seed` in this process.
SeedResult run_seed(uint64_t seed, bool is_verbose = false);

// The same with a CheckedClient for each member, and mostly with a short duplicate window.
SeedResult run_condition_seed(uint64_t seed, bool is_verbose = false);

// The same with a QueueClient for each member.
SeedResult run_queue_seed(uint64_t seed, bool is_verbose = false);

SeedResult run_simulation(const ClusterOptions& options, void (*run_workload)(SimulatedCluster&));

using SeedFunction = SeedResult (*)(uint64_t seed, bool is_verbose);

// Runs the seeds from `first_seed` on in `job_count` child processes, so that an abort or an endless loop
// fails only its own seed. Passes the results to `handle_result` in any order.
void run_seeds(uint64_t first_seed, uint64_t seed_count, size_t job_count,
               const std::function<void(const SeedResult&)>& handle_result,
               SeedFunction run_function = run_seed);

}  // namespace lemark::simulation
