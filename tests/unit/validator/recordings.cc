#include "unit/validator/recordings.h"

#include "common/text.h"
#include "model/event_text.h"
#include "simulation/random_simulation.h"

namespace lemark {
namespace {

Recording run_simulation(uint64_t seed, bool loses_trace_tails) {
  simulation::ClusterOptions options = simulation::draw_cluster_options(seed);
  options.loses_trace_tails = loses_trace_tails;
  options.reverts_replica = false;  // Only the simulator's own validator accepts that step.
  simulation::SimulatedCluster cluster(options);
  simulation::run_random_simulation(cluster);
  return cluster.get_trace_monitor().get_recording();
}

}  // namespace

uint64_t get_seed_count(uint64_t default_count) {
  const char* text = std::getenv("LEMARK_SEED_COUNT");
  return text != nullptr ? parse_decimal("LEMARK_SEED_COUNT", text) : default_count;
}

Recording record_simulation(uint64_t seed) { return run_simulation(seed, /*loses_trace_tails=*/false); }

Recording record_simulation_with_lost_tails(uint64_t seed) {
  return run_simulation(seed, /*loses_trace_tails=*/true);
}

Recording record_complete_simulation(uint64_t seed) {
  for (;; ++seed) {
    Recording recording = record_simulation(seed);
    if (std::ranges::all_of(recording,
                            [](const RecordedEvent& recorded) { return recorded.event.has_value(); })) {
      return recording;
    }
  }
}

void add_recorded_event(Validator& validator, const RecordedEvent& recorded) {
  if (recorded.is_lost) return;
  if (recorded.event) return validator.add_event(recorded.replica, *recorded.event);
  if (recorded.is_tail_bounded) return validator.report_bounded_tail(recorded.replica);
  validator.report_lost_tail(recorded.replica);
}

ValidationReport validate_recording(const Recording& recording) {
  Validator validator;
  for (const RecordedEvent& recorded : recording) add_recorded_event(validator, recorded);
  validator.finish_validation();
  return validator.get_report();
}

size_t find_step(const Recording& recording, Step step, size_t skipped_count) {
  for (size_t index = 0; index < recording.size(); ++index) {
    if (recording[index].event && recording[index].event->step == step && skipped_count-- == 0) return index;
  }
  throw_error(ErrorCode::not_found, "the recording has too few {} steps", format_step_name(step));
}

size_t find_received_checkpoint(const Recording& recording, ReplicaId sender) {
  for (size_t skipped_count = 0;; ++skipped_count) {
    const size_t index = find_step(recording, Step::accept_frame, skipped_count);
    const TraceEvent& event = *recording[index].event;
    if (event.arguments[4] != 0 && event.cause.sender == sender) return index;
  }
}

void decouple_lamport_times(Recording& recording, uint64_t seed) {
  simulation::RandomSource random(seed);
  std::map<uint64_t, uint64_t> offsets_by_incarnation;
  const auto replace_time = [&](Stamp& stamp) {
    const auto [entry, is_new] = offsets_by_incarnation.try_emplace(stamp.incarnation);
    if (is_new && random.draw_percent(70))
      entry->second = (uint64_t{1} << 62) + random.draw_in_range(0, 10'000);
    stamp.lamport_time = entry->second + stamp.sequence;
  };
  for (RecordedEvent& recorded : recording) {
    if (!recorded.event) continue;
    replace_time(recorded.event->stamp);
    if (recorded.event->cause.sender != no_replica) replace_time(recorded.event->cause.stamp);
  }
}

}  // namespace lemark
