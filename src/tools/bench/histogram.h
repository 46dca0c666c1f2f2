#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/types.h"

namespace lemark {

// Counts durations in buckets less than 1% wide. Thread-safe.
class Histogram {
 public:
  void add_sample(Duration duration);
  void add_samples(const Histogram& other);

  uint64_t get_count() const;
  // An upper bound of the `fraction` quantile, in milliseconds. 0 if there is no sample.
  double get_quantile_ms(double fraction) const;
  double get_max_ms() const { return static_cast<double>(max_microseconds_) / 1000; }
  // The upper bound in microseconds and the count of each bucket that has samples.
  std::vector<std::pair<uint64_t, uint64_t>> list_buckets() const;

 private:
  uint64_t get_upper_bound(uint64_t bucket_index) const;

  static constexpr unsigned precision_bits = 7;
  static constexpr unsigned range_bits = 37;  // 38 hours.

  std::array<std::atomic<uint32_t>, (range_bits - precision_bits + 1) << precision_bits> buckets_{};
  std::atomic<uint64_t> max_microseconds_ = 0;
};

}  // namespace lemark
