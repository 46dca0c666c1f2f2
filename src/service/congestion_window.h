#pragma once

#include <optional>

#include "common/types.h"

namespace lemark {

// An origin's limit on its sent and uncommitted bytes. By Little's law, it keeps the time from sending to
// commit near the network's round trips plus a queueing delay, so that a backlog stays at the origin.
//
// Only the least latency of a period shows a standing queue. The rest is jitter, as from preempted threads,
// and a limit that did not cover it would leave the replicas idle after each of their stalls.
//
// A limit in proportion to the origin's own rate would let the origin with the least latency displace the
// others, whose rate falls with their limit. So each gets at least an equal share of the ledger's rate.
class CongestionWindow {
 public:
  // The floor of the limit. It falls towards min_floor_bytes only during a backlog, here or beyond the
  // origin.
  static constexpr size_t max_floor_bytes = size_t{1} << 20;
  static constexpr size_t min_floor_bytes = size_t{256} << 10;

  struct Sample {
    Duration time{};
    Duration network_latency{};    // Of a commit, on idle links.
    uint64_t committed_bytes = 0;  // That this origin has sent since its start.
    uint64_t ledger_bytes = 0;     // That all origins have added to the log, charged in the same way.
    size_t demand_bytes = 0;       // Now queued or in flight.
    bool has_several_members = true;
    int voter_count = 1;
    bool is_leader = false;
  };

  // Call it every few milliseconds.
  void update_limit(const Sample& sample);
  // From the sending of a batch to its commit, without the time that slow disks explain.
  void record_latency(Duration latency);
  size_t get_limit_bytes() const { return limit_bytes_; }
  bool is_saturated() const { return mean_demand_ratio_ >= 1; }
  // True if `demand_bytes` may all be in flight, because they exceed the limit only a little and briefly.
  bool is_burst(size_t demand_bytes) const {
    return !is_saturated() && !is_congested_ && demand_bytes <= 2 * limit_bytes_;
  }

 private:
  struct LatencyPeriod {
    Duration start_time{};
    Duration min_latency = Duration::max();
    Duration latency_sum{};
    int64_t latency_count = 0;
  };

  void update_jitter();
  void update_congestion(Duration latency);

  size_t limit_bytes_ = max_floor_bytes;
  size_t floor_bytes_ = max_floor_bytes;
  double bytes_per_second_ = 0;
  double ledger_bytes_per_second_ = 0;
  double mean_demand_ratio_ = 0;  // To the limit.
  Sample last_sample_;
  LatencyPeriod period_;
  Duration jitter_{};  // The previous period's mean latency minus its least.
  Duration last_latency_{};
  Duration last_latency_time_{};
  std::optional<Duration> congestion_start_time_;  // Every latency since then has been long.
  bool is_congested_ = false;                      // So has that of a batch which was sent since then.
};

}  // namespace lemark
