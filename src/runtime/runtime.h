#pragma once

#include <vector>

#include "runtime/batching_interval.h"
#include "runtime/environment.h"
#include "runtime/local_status.h"
#include "runtime/options.h"
#include "runtime/running_clock.h"
#include "runtime/signature_cache.h"

namespace lemark {

class Runtime;

// A level-triggered part of a replica. A message, completion or timer only updates state; then make_progress
// acts on the current state, so no transition needs a notification. A component may call only those that its
// constructor takes, and must be correct in any order of these calls.
class Component {
 public:
  explicit Component(Runtime& runtime);
  Component(const Component&) = delete;
  Component& operator=(const Component&) = delete;
  virtual ~Component() = default;

  // Runs four times per heartbeat interval.
  virtual void handle_tick() {}
  virtual void make_progress() {}

 protected:
  Runtime& runtime_;
};

// The options, clock and scheduler of one replica. As the replica's TraceSink, it sees every protocol step.
class Runtime final : public TraceSink {
 public:
  Runtime(ReplicaOptions replica_options, Environment& replica_environment, const LocalStatus& local_status);

  void start_ticks();
  // Runs the components until none takes a step or calls request_progress.
  void make_progress();
  // Call it after a change that another component waits for, unless that change is a protocol step.
  void request_progress() { has_changed_ = true; }
  // Sets `flag`, a field of the caller's status struct, and requests progress if that changes it.
  void publish_flag(bool& flag, bool value) { has_changed_ |= std::exchange(flag, value) != value; }
  // These run make_progress after the completion or callback.
  void submit_job(JobQueue queue, Job job);
  void schedule_callback(Duration delay, Completion callback);

  // Passes `object` to the next pool job, so that the replica thread does not run its destructor.
  void defer_release(std::shared_ptr<const void> object) { released_objects_.push_back(std::move(object)); }

  ReplicaId get_self() const { return options.id; }
  std::string_view get_origin(LogIndex index = UINT64_MAX) const { return options.get_origin(index); }
  // For the batches of the frame at `index`. Thread-safe.
  SignatureCache& get_frame_signatures(LogIndex index) {
    return get_origin(index) == get_origin() ? batch_signatures : signatures_before_drill_;
  }
  // The time of every timeout. See RunningClock.
  Duration get_time() const { return clock_.get_time(environment.get_monotonic_time()); }
  Duration scale_interval(Duration interval) const { return batching_interval.scale_interval(interval); }
  // Returns a uniform random duration in [0, limit].
  Duration draw_duration(Duration limit) const;
  // Returns a delay for background work that recurs every `interval` at the same entries on all replicas.
  // Without it, they would all load their disks at once, and a majority would be slow together.
  Duration draw_stagger_delay(Duration interval) const;

  // Records a sample of the stage `name`, which began at `start_time` and ends now.
  void record_stage(std::string_view name, Duration start_time) const {
    environment.record_stage(name, get_time() - start_time);
  }
  void record_event(const TraceEvent& event) override;
  std::string describe_illegal_step(const TraceEvent& event) override {
    return environment.get_trace_sink().describe_illegal_step(event);
  }

  const ReplicaOptions options;
  Environment& environment;
  const LocalStatus& status;
  BatchingInterval batching_interval{options};
  // For the batches from peers. Several origins can send one, and a lagging follower can receive it
  // repeatedly.
  SignatureCache batch_signatures{get_origin(), /*slot_count=*/size_t{1} << 15};

 private:
  friend class Component;

  Completion append_progress(Completion completion);

  SignatureCache signatures_before_drill_{get_origin(0), /*slot_count=*/1};
  RunningClock clock_;
  std::vector<Component*> components_;
  std::vector<std::shared_ptr<const void>> released_objects_;
  bool has_changed_ = false;
};

// Makes the components run at a given time, with at most one callback scheduled.
class WakeupTimer {
 public:
  void schedule_wakeup(Runtime& runtime, Duration time) {
    if (std::exchange(is_scheduled_, true)) return;
    runtime.schedule_callback(time - runtime.get_time(), [this] { is_scheduled_ = false; });
  }

 private:
  bool is_scheduled_ = false;
};

}  // namespace lemark
