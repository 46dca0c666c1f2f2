#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// Monotonic time without the periods in which the replica thread did not run. A replica that was paused or
// starved has seen no message meanwhile, so that time must not count against its peers.
class RunningClock {
 public:
  // At most `max_tick_gap` counts between two ticks.
  RunningClock(Duration monotonic_time, Duration max_tick_gap)
      : max_tick_gap_(max_tick_gap), tick_monotonic_time_(monotonic_time), tick_time_(monotonic_time) {}

  Duration get_time(Duration monotonic_time) const {
    return tick_time_ + std::min(monotonic_time - tick_monotonic_time_, max_tick_gap_);
  }
  void record_tick(Duration monotonic_time) {
    tick_time_ = get_time(monotonic_time);
    tick_monotonic_time_ = monotonic_time;
  }

 private:
  Duration max_tick_gap_;
  Duration tick_monotonic_time_;
  Duration tick_time_;
};

}  // namespace lemark
