#include "service/congestion_window.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds rate_smoothing_time{0.04};
constexpr Seconds demand_smoothing_time{0.2};
constexpr Duration latency_period = std::chrono::seconds(1);

constexpr Duration backlog_latency_period = std::chrono::seconds(4);
constexpr Seconds min_queueing_delay{0.025};
constexpr Seconds max_queueing_delay{0.1};
// Above this rate the delay grows in proportion, because every stage then works on larger frames.
constexpr double max_low_delay_bytes_per_second = 150e6;

}  // namespace

void CongestionWindow::update_limit(const Sample& sample) {
  const Sample previous = std::exchange(last_sample_, sample);
  const Duration now = sample.time;
  const Seconds elapsed_time = now - previous.time;
  const auto update_rate = [&](double& rate, uint64_t new_bytes) {
    rate = (rate * rate_smoothing_time.count() + static_cast<double>(new_bytes)) /
           (rate_smoothing_time + elapsed_time).count();
  };
  update_rate(bytes_per_second_, sample.committed_bytes - previous.committed_bytes);
  update_rate(ledger_bytes_per_second_, sample.ledger_bytes - previous.ledger_bytes);
  // A member that is alone delays nobody.
  const Seconds queueing_delay =
      std::clamp(min_queueing_delay * ledger_bytes_per_second_ / max_low_delay_bytes_per_second,
                 sample.has_several_members ? min_queueing_delay : max_queueing_delay, max_queueing_delay);
  const Seconds target_latency = base_latency_.value_or(Duration()) + queueing_delay;
  limit_bytes_ = std::max(min_bytes, static_cast<size_t>(bytes_per_second_ * target_latency.count()));
  const double demand_ratio = static_cast<double>(sample.demand_bytes) / static_cast<double>(limit_bytes_);
  mean_demand_ratio_ +=
      (demand_ratio - mean_demand_ratio_) * (elapsed_time / (demand_smoothing_time + elapsed_time));

  if (limit_bytes_ == min_bytes) {
    // A larger window could itself have raised the latency, and so could full ones at every origin.
    if (now - period_start_time_ < (is_saturated() ? backlog_latency_period : latency_period)) return;
    // With a backlog, the target then exceeds the latency only a little.
    const auto margin = std::chrono::round<Duration>(queueing_delay * (is_saturated() ? 0.6 : 0));
    if (period_latency_)
      base_latency_ = std::max(base_latency_.value_or(Duration()), *period_latency_ - margin);
  }
  period_latency_.reset();
  period_start_time_ = now;
}

void CongestionWindow::record_latency(Duration latency) {
  base_latency_ = std::min(base_latency_.value_or(latency), latency);
  period_latency_ = std::min(period_latency_.value_or(latency), latency);
}

}  // namespace lemark
