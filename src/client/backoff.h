#pragma once

#include <algorithm>
#include <chrono>
#include <random>

#include "common/types.h"

namespace lemark {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;

// Uniformly distributed, with both bounds included.
inline Duration draw_duration(Duration min_duration, Duration max_duration) {
  thread_local std::minstd_rand generator(std::random_device{}());
  return Duration(std::uniform_int_distribution(min_duration.count(), max_duration.count())(generator));
}

// Exponential backoff with jitter, so that clients that failed together do not retry together.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  // Returns between half of the current delay and all of it, and doubles the delay.
  Duration take_delay() {
    const Duration delay = draw_duration(delay_ / 2, delay_);
    delay_ = std::min(2 * delay_, max_delay_);
    return delay;
  }
  void reset_delay() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace lemark
