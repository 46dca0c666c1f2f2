#include "client/send_window.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

constexpr size_t min_window_batch_count = 3;
// An unused window shrinks to this, or thousands of clients would start a surge with seconds of work.
constexpr size_t idle_window_batch_count = 12;
constexpr size_t max_window_batch_count = 4096;
constexpr Duration min_target_latency = std::chrono::milliseconds(120);
constexpr Duration refusal_effect_duration = std::chrono::milliseconds(500);
constexpr int target_latency_factor = 3;
constexpr int base_latency_smoothing = 32;

}  // namespace

Duration SendWindow::get_target_latency() const {
  return std::max(min_target_latency, target_latency_factor * base_latency_.value_or(Duration()));
}

void SendWindow::update_base_latency(Duration latency) {
  Duration base_latency = std::min(base_latency_.value_or(latency), latency);
  // If the least window cannot grow, the ledger has become slower.
  if (max_batch_count_ == min_window_batch_count && 3 * latency > 2 * get_target_latency())
    base_latency += (latency - base_latency) / base_latency_smoothing;
  base_latency_ = base_latency;
}

void SendWindow::record_overload(uint64_t request_id, TimePoint now) {
  const auto request = requests_.find(request_id);
  if (request == requests_.end() || request->second.send_time <= refusal_time_) return;
  refusal_time_ = now;
  max_batch_count_ =
      std::max(min_window_batch_count, std::min(max_batch_count_, request->second.batch_count) / 2);
}

// By Little's law. One stall delays only batches that were sent before its end, so it shrinks nothing.
void SendWindow::record_response(uint64_t request_id, bool has_committed, TimePoint now) {
  const auto request = requests_.extract(request_id);
  if (!request) return;
  const auto [batch_count, send_time] = request.mapped();
  const Duration latency = std::max(std::chrono::ceil<Duration>(now - send_time), Duration(1));
  const bool may_grow = has_committed && now - refusal_time_ > refusal_effect_duration;
  if (may_grow) update_base_latency(latency);
  if (now - std::exchange(answer_time_, now) > get_max_gap()) overload_start_time_ = now;

  const size_t target_batch_count = batch_count * get_target_latency() / latency;
  if (latency <= get_target_latency()) {
    if (!may_grow) return;
    congestion_start_time_.reset();
    if (max_batch_count_ > idle_window_batch_count && 2 * target_batch_count < max_batch_count_)
      --max_batch_count_;
    max_batch_count_ = std::clamp(target_batch_count, max_batch_count_, max_window_batch_count);
  } else if (!congestion_start_time_) {
    congestion_start_time_ = now;
  } else if (send_time >= *congestion_start_time_) {
    max_batch_count_ = std::clamp(target_batch_count, min_window_batch_count, max_batch_count_);
  }
}

Duration SendWindow::get_drop_margin(Duration timeout, TimePoint now) const {
  if (!is_enabled_ || now - answer_time_ > get_max_gap()) return {};
  const bool is_overloaded =
      now - drop_time_ <= get_max_gap() && now - overload_start_time_ > 2 * get_max_gap();
  return is_overloaded ? timeout - timeout / 10 : std::min(2 * get_target_latency(), timeout / 4);
}

void SendWindow::record_drop(TimePoint now) {
  if (now - std::exchange(drop_time_, now) > get_max_gap()) overload_start_time_ = now;
}

}  // namespace lemark
