#include "tools/bench/histogram.h"

#include <algorithm>
#include <cmath>

#include "common/atomic.h"

namespace lemark {

// A bucket's index is (shift << precision_bits) + (value >> shift), where the shifted value keeps
// precision_bits + 1 significant bits.
void Histogram::add_sample(Duration duration) {
  const uint64_t value = std::clamp<int64_t>(duration.count(), 0, (int64_t{1} << range_bits) - 1);
  const uint64_t shift = std::bit_width(value >> (precision_bits + 1));
  buckets_[(shift << precision_bits) + (value >> shift)].fetch_add(1, std::memory_order_relaxed);
  store_max(max_microseconds_, value);
}

void Histogram::add_samples(const Histogram& other) {
  for (size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  store_max(max_microseconds_, other.max_microseconds_.load());
}

uint64_t Histogram::get_count() const {
  uint64_t count = 0;
  for (const auto& bucket : buckets_) count += bucket;
  return count;
}

double Histogram::get_quantile_ms(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(get_count())));
  uint64_t count = 0;
  for (uint64_t index = 0; index < buckets_.size(); ++index) {
    count += buckets_[index];
    if (count >= rank) return static_cast<double>(get_upper_bound(index)) / 1000;
  }
  return get_max_ms();
}

std::vector<std::pair<uint64_t, uint64_t>> Histogram::list_buckets() const {
  std::vector<std::pair<uint64_t, uint64_t>> buckets;
  for (uint64_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index] != 0) buckets.emplace_back(get_upper_bound(index), buckets_[index]);
  }
  return buckets;
}

uint64_t Histogram::get_upper_bound(uint64_t bucket_index) const {
  const uint64_t shift = std::max<uint64_t>(bucket_index >> precision_bits, 1) - 1;
  return std::min(((bucket_index - (shift << precision_bits) + 1) << shift) - 1, max_microseconds_.load());
}

}  // namespace lemark
