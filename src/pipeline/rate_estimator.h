#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// Estimates a byte rate. The estimate follows a rise within one interval, and decays over several.
class RateEstimator {
 public:
  explicit RateEstimator(Duration interval) : interval_(interval) {}

  void record_total(uint64_t total_bytes, Duration now) {
    if (now - sample_time_ < interval_) return;
    const uint64_t rate = (total_bytes - sample_bytes_) * Duration(std::chrono::seconds(1)).count() /
                          (now - sample_time_).count();
    const bool was_idle = now - sample_time_ > 8 * interval_;
    bytes_per_second_ = std::max(rate, was_idle ? 0 : bytes_per_second_ / 8 * 7);
    sample_bytes_ = total_bytes;
    sample_time_ = now;
  }

  uint64_t get_bytes_per_second() const { return bytes_per_second_; }

 private:
  Duration interval_;
  Duration sample_time_{};
  uint64_t sample_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;
};

}  // namespace lemark
