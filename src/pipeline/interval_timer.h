#pragma once

#include "runtime/runtime.h"

namespace lemark {

// Ends a batching interval. Clients' batches that arrive during it would only wait for that end, so they do
// not wake the replica thread. The end therefore follows the tasks that are queued by then.
class IntervalTimer {
 public:
  explicit IntervalTimer(Runtime& runtime) : runtime_(runtime) {}

  bool has_reached(Duration end_time) const { return !is_scheduled_ && runtime_.get_time() >= end_time; }
  // Makes the components run at `end_time`, with at most one callback scheduled.
  void schedule_end(Duration end_time) {
    if (std::exchange(is_scheduled_, true)) return;
    const Duration delay = end_time - runtime_.get_time();
    runtime_.environment.defer_submissions(delay);
    runtime_.environment.schedule_callback(
        delay, [this] { runtime_.schedule_callback({}, [this] { is_scheduled_ = false; }); });
  }

 private:
  Runtime& runtime_;
  bool is_scheduled_ = false;
};

}  // namespace lemark
