#include "service/congestion_window.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds rate_smoothing_time{0.04};
constexpr Seconds demand_smoothing_time{0.2};
constexpr Duration latency_period = std::chrono::seconds(1);

}  // namespace

void CongestionWindow::update_limit(uint64_t committed_bytes, size_t demand_bytes, Duration queueing_delay,
                                    Duration now) {
  const Seconds elapsed_time = now - std::exchange(sample_time_, now);
  const auto new_bytes = static_cast<double>(committed_bytes - std::exchange(sample_bytes_, committed_bytes));
  bytes_per_second_ = (bytes_per_second_ * rate_smoothing_time.count() + new_bytes) /
                      (rate_smoothing_time + elapsed_time).count();
  const Seconds target_latency = base_latency_.value_or(Duration()) + queueing_delay;
  limit_bytes_ = std::max(min_bytes, static_cast<size_t>(bytes_per_second_ * target_latency.count()));
  const double demand_ratio = static_cast<double>(demand_bytes) / static_cast<double>(limit_bytes_);
  mean_demand_ratio_ +=
      (demand_ratio - mean_demand_ratio_) * (elapsed_time / (demand_smoothing_time + elapsed_time));

  if (limit_bytes_ == min_bytes) {
    if (now - period_start_time_ < latency_period) return;
    // A larger window could itself have raised the latency.
    if (period_latency_) base_latency_ = period_latency_;
  }
  period_latency_.reset();
  period_start_time_ = now;
}

void CongestionWindow::record_latency(Duration latency) {
  base_latency_ = std::min(base_latency_.value_or(latency), latency);
  period_latency_ = std::min(period_latency_.value_or(latency), latency);
}

}  // namespace lemark
