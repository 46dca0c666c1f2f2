#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>

#include "common/types.h"

namespace lemark::http2 {

// Spaces events at a fixed rate, with a burst of 100 ms' worth. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(uint64_t events_per_second)
      : event_interval_(1e9 / static_cast<double>(events_per_second)) {}

  // Reserves `event_count` events, and returns how long the caller must wait before them.
  Duration reserve_events(uint64_t event_count, std::chrono::steady_clock::time_point now) {
    return try_reserve_events(event_count, now, Duration::max()).value();
  }

  // The same, but reserves nothing if the wait would exceed `max_delay`.
  std::optional<Duration> try_reserve_events(uint64_t event_count, std::chrono::steady_clock::time_point now,
                                             Duration max_delay) {
    const std::scoped_lock lock(mutex_);
    const auto start_time = std::max(next_event_time_, now - burst_duration);
    const Duration delay = std::max(Duration::zero(), std::chrono::duration_cast<Duration>(start_time - now));
    if (delay > max_delay) return std::nullopt;
    next_event_time_ =
        start_time + std::chrono::round<std::chrono::nanoseconds>(event_interval_ * event_count);
    return delay;
  }

 private:
  static constexpr auto burst_duration = std::chrono::milliseconds(100);

  const std::chrono::duration<double, std::nano> event_interval_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_event_time_;
};

struct QuotaLimits {
  // A further connection closes the party's oldest.
  size_t max_connection_count = 2048;
  // Of incomplete, unread and unsent messages. A stream that grows beyond it ends with resource_exhausted.
  size_t max_buffered_bytes = size_t{128} << 20;
  // Faster input is read later. Frames, messages and calls count as additional bytes.
  uint64_t max_input_bytes_per_second = 1'000'000'000;
};

// What one party may use of a server, over all of its connections. Thread-safe.
struct Quota {
  explicit Quota(const QuotaLimits& quota_limits) : limits(quota_limits) {}

  const QuotaLimits limits;
  std::atomic<size_t> buffered_bytes = 0;
  RateLimiter input_limiter{limits.max_input_bytes_per_second};
};

}  // namespace lemark::http2
