#include "server/backlog_limit.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr int min_slow_period_count = 3;
constexpr size_t min_open_count = 32;

}  // namespace

bool BacklogLimit::try_admit_batch(size_t open_count, Clock::time_point now) {
  advance_period(now);
  if (!max_open_count_ || open_count < *max_open_count_) return true;
  period_.has_refusal = true;
  return false;
}

void BacklogLimit::record_receipt(std::optional<Clock::duration> latency, Clock::time_point now) {
  advance_period(now);
  ++period_.receipt_count;
  if (latency && *latency < max_delay) period_.has_fast_receipt = true;
}

void BacklogLimit::advance_period(Clock::time_point now) {
  if (now < period_.end_time) return;
  const bool is_served = period_.receipt_count > 0 && now < period_.end_time + max_delay;
  slow_period_count_ = is_served && !period_.has_fast_receipt ? slow_period_count_ + 1 : 0;
  max_open_count_.reset();
  if (slow_period_count_ >= min_slow_period_count || (is_served && period_.has_refusal))
    max_open_count_ = std::max(
        min_open_count, period_.receipt_count + std::min(period_.failure_count, period_.receipt_count / 2));
  period_ = {.end_time = now + max_delay};
}

}  // namespace lemark
