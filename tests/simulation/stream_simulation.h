#pragma once

#include "simulation/seed_runner.h"

namespace lemark::simulation {

// Runs clients that keep many batches in flight on one stream, abandon streams, and send one transfer through
// several origins, under the faults of `seed`. Then checks the record with check_stream_record.
SeedResult run_stream_seed(uint64_t seed, bool is_verbose = false);

}  // namespace lemark::simulation
