#include "client/send_window.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

// So few batches cannot cause a queue, which may be that of a host that is short of CPU. Only refusals lower
// the limit further.
constexpr double min_queueing_batch_count = 8;
constexpr Duration min_pause_duration = std::chrono::milliseconds(20);
// It also bounds the effect of one replica's retry_delay_ms.
constexpr Duration max_pause_duration = std::chrono::seconds(1);
// A limit grows once per round trip, which is too slow if commits have since become slow. So it expires,
// unless the origin still has a queue.
constexpr Duration window_limit_lifetime = std::chrono::seconds(2);
// A refusal costs the uploads behind it, so the limit then grows by only this fraction per round trip.
constexpr double growth_after_refusal = 1.0 / 8;
// A failover is shorter. Without a queue, the limit then doubles in each round trip.
constexpr Duration min_outage_duration = std::chrono::seconds(1);
constexpr double batch_count_after_outage = 4;
constexpr int window_latency_smoothing = 8;

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace

bool SendWindow::has_capacity(size_t open_batch_count, TimePoint now) const {
  return !is_congested(now) ||
         static_cast<double>(std::max(open_batch_count, requests_.size()) + 1) <= max_batch_count_;
}

void SendWindow::start_stream(Duration wait_duration, TimePoint now) {
  requests_.clear();
  resume_time_ = {};
  if (wait_duration < min_outage_duration) return;
  max_batch_count_ = batch_count_after_outage;
  limit_expiry_time_ = now + window_limit_lifetime;
}

void SendWindow::record_response(uint64_t request_id, const Response& response, TimePoint now) {
  const auto node = requests_.extract(request_id);
  if (!node) return;
  const Request& request = node.mapped();
  answer_time_ = now;
  const auto batch_count = static_cast<double>(request.batch_count);
  if (response.retry_delay) {
    start_pause(*response.retry_delay, now);
    return lower_limit(request, std::max(1.0, batch_count / 2), now);
  }
  if (!response.queue_delay) return;
  pause_duration_ /= 2;
  const Duration latency = std::max(std::chrono::ceil<Duration>(now - request.send_time), Duration(1));
  smoothed_latency_ += (latency - smoothed_latency_) / window_latency_smoothing;

  if (now<limit_expiry_time_&& * response.queue_delay> target_queue_delay / 2)
    limit_expiry_time_ = now + window_limit_lifetime;
  const Duration excess_delay = *response.queue_delay - target_queue_delay;
  if (excess_delay <= Duration::zero()) {
    queueing_start_time_.reset();
    max_batch_count_ += now - refusal_time_ < window_limit_lifetime
                            ? growth_after_refusal
                            : divide_durations(-excess_delay, target_queue_delay);
  } else if (!queueing_start_time_) {
    // One stall delays only the batches that were sent before its end, so it lowers nothing.
    queueing_start_time_ = now;
  } else if (request.send_time >= *queueing_start_time_) {
    // By Little's law, this fraction of the batches has the same throughput without the excess delay.
    const double fraction = std::max(0.5, 1 - divide_durations(excess_delay, latency));
    if (batch_count > min_queueing_batch_count)
      lower_limit(request, std::max(min_queueing_batch_count, fraction * batch_count), now);
  }
}

void SendWindow::lower_limit(const Request& request, double batch_count, TimePoint now) {
  if (request.send_time < decrease_time_) return;
  decrease_time_ = now;
  limit_expiry_time_ = now + window_limit_lifetime;
  max_batch_count_ = batch_count;
}

void SendWindow::start_pause(Duration retry_delay, TimePoint now) {
  if (now - std::exchange(refusal_time_, now) >= window_limit_lifetime) pause_duration_ = {};
  retry_delay = std::min(retry_delay, max_pause_duration);
  if (now < resume_time_) {
    resume_time_ = std::max(resume_time_, now + retry_delay);
    return;
  }
  const Duration duration = std::max({retry_delay, pause_duration_, min_pause_duration});
  if (is_enabled_) pause_duration_ = std::min(2 * duration, max_pause_duration);
  // With jitter, so that clients do not resume together.
  resume_time_ = now + draw_duration(std::max(retry_delay, duration / 2), duration * 5 / 4);
}

Duration SendWindow::get_max_gap(Duration timeout) const { return 2 * smoothed_latency_ + timeout / 30; }

Duration SendWindow::get_drop_margin(Duration timeout, TimePoint now) const {
  const Duration max_gap = get_max_gap(timeout);
  if (!is_enabled_ || now - answer_time_ > max_gap) return {};
  const bool is_overloaded = now - drop_time_ <= max_gap && now - drop_start_time_ > 2 * max_gap;
  return is_overloaded ? timeout - timeout / 10 : std::min(max_gap, timeout / 4);
}

void SendWindow::record_drop(Duration timeout, TimePoint now) {
  if (now - std::exchange(drop_time_, now) > get_max_gap(timeout)) drop_start_time_ = now;
}

}  // namespace lemark
