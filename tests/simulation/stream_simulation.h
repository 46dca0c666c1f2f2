#pragma once

#include "simulation/seed_runner.h"

namespace lemark::simulation {

// Runs clients that keep many batches in flight on one stream, abandon streams, and send one transfer through
// several origins, under the faults of `seed`. Then checks the record with check_stream_record.
SeedResult run_stream_seed(uint64_t seed, bool is_verbose = false);
// Runs those clients into an outage of over a minute, in which disks are full and forwarded batches are lost.
// They abandon every stream early in it. Also checks the record with check_abandonment_limit.
SeedResult run_outage_seed(uint64_t seed, bool is_verbose = false);

}  // namespace lemark::simulation
