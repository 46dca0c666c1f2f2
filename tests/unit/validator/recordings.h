#pragma once

// Traces of the production code under random faults, from the simulator.

#include "simulation/trace_monitor.h"

namespace lemark {

using simulation::RecordedEvent;
using Recording = std::vector<RecordedEvent>;

// The number of seeds that a randomized test runs: `default_count`, or LEMARK_SEED_COUNT if that is set.
uint64_t get_seed_count(uint64_t default_count);
// No event of it is lost.
Recording record_simulation(uint64_t seed);
// Its power losses take trace tails.
Recording record_simulation_with_lost_tails(uint64_t seed);
// The first recording from `seed` on in which no trace directory is discarded.
Recording record_complete_simulation(uint64_t seed);

void add_recorded_event(Validator& validator, const RecordedEvent& recorded);
ValidationReport validate_recording(const Recording& recording);
// The index of the event with `step` that has `skipped_count` such events before it.
size_t find_step(const Recording& recording, Step step, size_t skipped_count = 0);
// The index of the first accept_frame with a checkpoint that `sender` has sent.
size_t find_received_checkpoint(const Recording& recording, ReplicaId sender);
// Gives each process Lamport times that ignore those of its peers, as after a bad replica has raised them to
// the limit: above 2^62, or from 0 for a process that started later.
void decouple_lamport_times(Recording& recording, uint64_t seed);

}  // namespace lemark
