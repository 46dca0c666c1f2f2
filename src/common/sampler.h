#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// Bounds the rate of a redundant check: it selects up to `burst_count` items at once, and then one per 20 ms.
class Sampler {
 public:
  explicit Sampler(int burst_count) : burst_duration_(interval * burst_count) {}

  bool try_take_sample(Duration now) {
    const Duration repayment_time = std::max(repayment_time_, now) + interval;
    if (repayment_time > now + burst_duration_) return false;
    repayment_time_ = repayment_time;
    return true;
  }

 private:
  static constexpr Duration interval = std::chrono::milliseconds(20);

  Duration burst_duration_;
  Duration repayment_time_{};
};

}  // namespace lemark
