#pragma once

#include <optional>

#include "common/types.h"

namespace lemark {

// An origin's limit on its sent and uncommitted bytes. By Little's law, it keeps the time from sending to
// commit near the least one plus a queueing delay, so that a backlog stays at the origin.
class CongestionWindow {
 public:
  static constexpr size_t min_bytes = size_t{1} << 20;

  struct Sample {
    Duration time{};
    uint64_t committed_bytes = 0;  // That this origin has sent since its start.
    uint64_t ledger_bytes = 0;     // That all origins have added to the log.
    size_t demand_bytes = 0;       // Now queued or in flight.
    bool has_several_members = true;
  };

  // Call it every few milliseconds.
  void update_limit(const Sample& sample);
  void record_latency(Duration latency);
  size_t get_limit_bytes() const { return limit_bytes_; }
  bool is_saturated() const { return mean_demand_ratio_ >= 1; }
  // True if `demand_bytes` may all be in flight, because they exceed the limit only a little and briefly.
  bool is_burst(size_t demand_bytes) const { return !is_saturated() && demand_bytes <= 2 * limit_bytes_; }

 private:
  size_t limit_bytes_ = min_bytes;
  double bytes_per_second_ = 0;
  double ledger_bytes_per_second_ = 0;
  double mean_demand_ratio_ = 0;  // To the limit.
  Sample last_sample_;
  std::optional<Duration> base_latency_;
  // The least latency since period_start_time_. The limit has been min_bytes since then.
  std::optional<Duration> period_latency_;
  Duration period_start_time_{};
};

}  // namespace lemark
