#include "service/congestion_window.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds min_rate_smoothing_time{0.04};
constexpr Seconds demand_smoothing_time{0.2};
constexpr Seconds floor_recovery_time{4};
// It spans several commits at max_queueing_delay.
constexpr Seconds jitter_period{0.4};
constexpr Seconds min_queueing_delay{0.05};
constexpr Seconds max_queueing_delay{0.1};
// With more, followers outside the quorum fall behind (journal/origin-backlogs.md).
constexpr Seconds floor_queueing_delay{0.08};
// Above this rate the delay grows in proportion, because every stage then works on larger frames.
constexpr double max_low_delay_bytes_per_second = 300e6;

}  // namespace

void CongestionWindow::update_limit(const Sample& sample) {
  const Sample previous = std::exchange(last_sample_, sample);
  const Seconds elapsed_time = sample.time - previous.time;
  if (sample.demand_bytes == 0 && sample.time - last_latency_time_ > floor_recovery_time / 4)
    update_congestion({});
  update_jitter();
  // A whole window can commit at once. Over less than its latency, that would look like a high rate.
  const Seconds smoothing_time = std::max<Seconds>(min_rate_smoothing_time, last_latency_);
  const auto update_rate = [&](double& rate, uint64_t new_bytes) {
    rate = (rate * smoothing_time.count() + static_cast<double>(new_bytes)) /
           (smoothing_time + elapsed_time).count();
  };
  update_rate(bytes_per_second_, sample.committed_bytes - previous.committed_bytes);
  update_rate(ledger_bytes_per_second_, sample.ledger_bytes - previous.ledger_bytes);
  // A member that is alone delays nobody.
  const Seconds standing_delay =
      std::clamp(min_queueing_delay * ledger_bytes_per_second_ / max_low_delay_bytes_per_second,
                 sample.has_several_members ? min_queueing_delay : max_queueing_delay, max_queueing_delay);
  // Only the equal share covers jitter. On top of its own rate, it would favor the fastest origin further.
  const Seconds share_delay = std::min<Seconds>(standing_delay + jitter_, max_queueing_delay);
  const double share_bytes_per_second = ledger_bytes_per_second_ / sample.voter_count;
  const auto compute_bytes = [&](double bytes_per_second, Seconds delay) {
    return static_cast<size_t>(bytes_per_second * (Seconds(sample.network_latency) + delay).count());
  };
  const auto recovered_bytes =
      static_cast<size_t>(static_cast<double>(floor_bytes_) * (1 + elapsed_time / floor_recovery_time));
  // Some voters may be no origins, so a follower's floor assumes a majority. The leader's batches skip half
  // of the stages, and get the same rate from a lower floor.
  const int origin_count = sample.is_leader ? sample.voter_count : sample.voter_count / 2 + 1;
  const size_t congested_bytes = compute_bytes(ledger_bytes_per_second_ / origin_count, floor_queueing_delay);
  // An origin with a short latency must not keep a higher floor than the others. During a stall the rate is
  // unknown.
  const bool follows_rate =
      is_congested_ || (is_saturated() && sample.committed_bytes > previous.committed_bytes);
  floor_bytes_ = std::clamp(std::max(congested_bytes, follows_rate ? 0 : recovered_bytes), min_floor_bytes,
                            max_floor_bytes);
  limit_bytes_ = std::max({floor_bytes_, compute_bytes(bytes_per_second_, standing_delay),
                           compute_bytes(share_bytes_per_second, share_delay)});
  const double demand_ratio = static_cast<double>(sample.demand_bytes) / static_cast<double>(limit_bytes_);
  mean_demand_ratio_ +=
      (demand_ratio - mean_demand_ratio_) * (elapsed_time / (demand_smoothing_time + elapsed_time));
}

void CongestionWindow::record_latency(Duration latency) {
  period_.min_latency = std::min(period_.min_latency, latency);
  period_.latency_sum += latency;
  ++period_.latency_count;
  update_congestion(latency);
}

void CongestionWindow::update_jitter() {
  if (last_sample_.time - period_.start_time < jitter_period) return;
  const LatencyPeriod period = std::exchange(period_, {.start_time = last_sample_.time});
  jitter_ =
      period.latency_count == 0 ? Duration() : period.latency_sum / period.latency_count - period.min_latency;
}

// One stall delays only the batches that were sent before its end, and so is no congestion.
void CongestionWindow::update_congestion(Duration latency) {
  const Duration now = last_latency_time_ = last_sample_.time;
  last_latency_ = latency;
  if (latency - last_sample_.network_latency <= max_queueing_delay) {
    congestion_start_time_.reset();
  } else if (!congestion_start_time_) {
    congestion_start_time_ = now;
  }
  is_congested_ = congestion_start_time_ && (is_congested_ || now - latency >= *congestion_start_time_);
}

}  // namespace lemark
