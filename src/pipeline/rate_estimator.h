#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// Estimates a byte rate. The estimate is never less than the current interval's bytes so far, and decays over
// several intervals.
class RateEstimator {
 public:
  explicit RateEstimator(Duration interval) : interval_(interval) {}

  void record_total(uint64_t total_bytes, Duration now) {
    const Duration elapsed_time = now - sample_time_;
    const uint64_t rate = (total_bytes - sample_bytes_) * Duration(std::chrono::seconds(1)).count() /
                          std::max(elapsed_time, interval_).count();
    if (elapsed_time >= interval_) {
      bytes_per_second_ = elapsed_time > 8 * interval_ ? 0 : bytes_per_second_ / 8 * 7;
      sample_bytes_ = total_bytes;
      sample_time_ = now;
    }
    bytes_per_second_ = std::max(bytes_per_second_, rate);
  }

  uint64_t get_bytes_per_second() const { return bytes_per_second_; }

 private:
  Duration interval_;
  Duration sample_time_{};
  uint64_t sample_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;
};

}  // namespace lemark
