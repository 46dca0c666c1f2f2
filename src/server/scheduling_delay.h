#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// A moving average of the time for which jobs and their completions wait for a thread.
class SchedulingDelay {
 public:
  void add_sample(Duration delay) { sum_ += std::min(delay, max_sample) - get_average(); }
  Duration get_average() const { return sum_ / smoothing_count; }

 private:
  // One pause of the process says nothing about its load.
  static constexpr Duration max_sample = std::chrono::milliseconds(8);
  static constexpr int smoothing_count = 128;

  Duration sum_{};
};

}  // namespace lemark
