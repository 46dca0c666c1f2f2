#pragma once

#include "runtime/runtime.h"

namespace lemark {

// Ends a batching interval. The end waits for the callback and not only for the clock, so that the batches
// whose wakeup was deferred are not left for the next interval.
class IntervalTimer {
 public:
  explicit IntervalTimer(Runtime& runtime) : runtime_(runtime) {}

  bool has_reached(Duration end_time) const { return !is_scheduled_ && runtime_.get_time() >= end_time; }
  // Makes the components run at `end_time`, with at most one callback scheduled.
  void schedule_end(Duration end_time) {
    if (std::exchange(is_scheduled_, true)) return;
    runtime_.environment.schedule_interval_end(end_time - runtime_.get_time(), [this] {
      is_scheduled_ = false;
      runtime_.make_progress();
    });
  }

 private:
  Runtime& runtime_;
  bool is_scheduled_ = false;
};

}  // namespace lemark
