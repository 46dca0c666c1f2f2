#include "simulation/job_queues.h"

namespace lemark::simulation {
namespace {

bool is_ordered(JobQueue queue) { return queue != JobQueue::pool && queue != JobQueue::history; }

// Removes the first element for an ordered queue, and otherwise a random one.
template <typename Element>
Element take_next_element(std::deque<Element>& elements, JobQueue queue, RandomSource& random) {
  const auto position =
      elements.begin() +
      static_cast<ptrdiff_t>(is_ordered(queue) ? 0 : random.draw_in_range(0, elements.size() - 1));
  Element element = std::move(*position);
  elements.erase(position);
  return element;
}

}  // namespace

void JobQueues::submit_job(JobQueue queue, Job job) {
  queues_[queue].jobs.push_back(std::move(job));
  schedule_jobs(queue);
}

void JobQueues::set_stalled(JobQueue queue, bool is_stalled) {
  queues_[queue].is_stalled = is_stalled;
  schedule_jobs(queue);
}

void JobQueues::set_completions_held(JobQueue queue, bool is_held) {
  QueueState& state = queues_[queue];
  state.holds_completions = is_held;
  for (size_t count = state.completions.size(); count > 0; --count) schedule_completion(queue);
}

void JobQueues::resume_all() {
  sync_delay_ = {};
  for (const auto& [queue, state] : queues_) {
    if (state.is_stalled) set_stalled(queue, false);
    if (state.holds_completions) set_completions_held(queue, false);
  }
}

void JobQueues::schedule_jobs(JobQueue queue) {
  QueueState& state = queues_[queue];
  const size_t concurrency = std::min(state.jobs.size(), is_ordered(queue) ? size_t{1} : size_t{8});
  while (!state.is_stalled && state.scheduled_job_count < concurrency) {
    ++state.scheduled_job_count;
    const Duration limit = queue == JobQueue::pool ? latencies_.cpu_job : latencies_.disk_job;
    const Duration sync_delay =
        queue == JobQueue::log || queue == JobQueue::signer ? sync_delay_ : Duration{};
    schedule_task_(sync_delay + random_.draw_log_duration(limit / 50, limit),
                   [this, queue] { run_job(queue); });
  }
}

void JobQueues::run_job(JobQueue queue) {
  QueueState& state = queues_[queue];
  --state.scheduled_job_count;
  if (state.is_stalled) return;
  if (Completion completion = take_next_element(state.jobs, queue, random_)()) {
    state.completions.push_back(std::move(completion));
    schedule_completion(queue);
  }
  schedule_jobs(queue);
}

void JobQueues::schedule_completion(JobQueue queue) {
  schedule_task_(random_.draw_log_duration(1us, latencies_.completion), [this, queue] {
    QueueState& state = queues_[queue];
    if (state.holds_completions || state.completions.empty()) return;
    take_next_element(state.completions, queue, random_)();
  });
}

}  // namespace lemark::simulation
