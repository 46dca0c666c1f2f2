#include "runtime/runtime.h"

namespace lemark {
namespace {

constexpr int ticks_per_heartbeat = 4;

}  // namespace

Component::Component(Runtime& runtime) : runtime_(runtime) {
  std::vector<Component*>& components = runtime.components_;
  components.push_back(this);
  if (runtime.options.shuffles_components)
    std::swap(components.back(), components[runtime.environment.draw_random_number() % components.size()]);
}

Runtime::Runtime(ReplicaOptions replica_options, Environment& replica_environment,
                 const LocalStatus& local_status)
    : options(std::move(replica_options)),
      environment(replica_environment),
      status(local_status),
      clock_(environment.get_monotonic_time(), options.heartbeat_interval) {}

void Runtime::start_ticks() {
  schedule_callback(options.heartbeat_interval / ticks_per_heartbeat, [this] {
    clock_.record_tick(environment.get_monotonic_time());
    batching_interval.update_interval(options.heartbeat_interval / ticks_per_heartbeat,
                                      environment.get_scheduling_delay());
    if (!released_objects_.empty()) submit_job(JobQueue::pool, [] { return Completion(); });
    for (Component* component : components_) component->handle_tick();
    start_ticks();
  });
}

// After a change it starts again from the lowest layer, so syncs and sends never wait for answers to clients.
void Runtime::make_progress() {
  for (size_t index = 0; index < components_.size(); index = has_changed_ ? 0 : index + 1) {
    has_changed_ = false;
    components_[index]->make_progress();
  }
}

void Runtime::record_event(const TraceEvent& event) {
  has_changed_ = true;
  environment.get_trace_sink().record_event(event);
}

Completion Runtime::append_progress(Completion completion) {
  return [this, completion = std::move(completion)] {
    if (completion) completion();
    make_progress();
  };
}

void Runtime::submit_job(JobQueue queue, Job job) {
  std::vector<std::shared_ptr<const void>> released_objects;
  if (queue == JobQueue::pool) released_objects.swap(released_objects_);
  environment.submit_job(queue, [this, job = std::move(job), released_objects = std::move(released_objects)] {
    return append_progress(job());
  });
}

void Runtime::schedule_callback(Duration delay, Completion callback) {
  environment.schedule_callback(delay, append_progress(std::move(callback)));
}

Duration Runtime::draw_stagger_delay(Duration interval) const {
  constexpr Duration max_delay = std::chrono::seconds(2);
  return draw_duration(std::min(interval / 2, max_delay));
}

Duration Runtime::draw_duration(Duration limit) const {
  return Duration(environment.draw_random_number() % (limit.count() + 1));
}

}  // namespace lemark
