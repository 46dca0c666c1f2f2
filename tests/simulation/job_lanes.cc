#include "simulation/job_lanes.h"

namespace lemark::simulation {
namespace {

bool is_ordered(Lane lane) { return lane != Lane::pool && lane != Lane::history; }

// Removes the first element for an ordered lane, and otherwise a random one.
template <typename Element>
Element take_next_element(std::deque<Element>& queue, Lane lane, RandomSource& random) {
  const auto position = queue.begin() + static_cast<ptrdiff_t>(
                                            is_ordered(lane) ? 0 : random.draw_in_range(0, queue.size() - 1));
  Element element = std::move(*position);
  queue.erase(position);
  return element;
}

}  // namespace

void JobLanes::submit_job(Lane lane, Job job) {
  lanes_[lane].jobs.push_back(std::move(job));
  schedule_jobs(lane);
}

void JobLanes::set_stalled(Lane lane, bool is_stalled) {
  lanes_[lane].is_stalled = is_stalled;
  schedule_jobs(lane);
}

void JobLanes::set_completions_held(Lane lane, bool is_held) {
  LaneState& state = lanes_[lane];
  state.holds_completions = is_held;
  for (size_t count = state.completions.size(); count > 0; --count) schedule_completion(lane);
}

void JobLanes::resume_all() {
  for (const auto& [lane, state] : lanes_) {
    if (state.is_stalled) set_stalled(lane, false);
    if (state.holds_completions) set_completions_held(lane, false);
  }
}

void JobLanes::schedule_jobs(Lane lane) {
  LaneState& state = lanes_[lane];
  const size_t concurrency = std::min(state.jobs.size(), is_ordered(lane) ? size_t{1} : size_t{8});
  while (!state.is_stalled && state.scheduled_job_count < concurrency) {
    ++state.scheduled_job_count;
    const Duration limit = lane == Lane::pool ? latencies_.cpu_job : latencies_.disk_job;
    schedule_task_(random_.draw_log_duration(limit / 50, limit), [this, lane] { run_job(lane); });
  }
}

void JobLanes::run_job(Lane lane) {
  LaneState& state = lanes_[lane];
  --state.scheduled_job_count;
  if (state.is_stalled) return;
  if (Completion completion = take_next_element(state.jobs, lane, random_)()) {
    state.completions.push_back(std::move(completion));
    schedule_completion(lane);
  }
  schedule_jobs(lane);
}

void JobLanes::schedule_completion(Lane lane) {
  schedule_task_(random_.draw_log_duration(1us, latencies_.completion), [this, lane] {
    LaneState& state = lanes_[lane];
    if (state.holds_completions || state.completions.empty()) return;
    take_next_element(state.completions, lane, random_)();
  });
}

}  // namespace lemark::simulation
