#include "liveness/execution_speed_monitor.h"

#include <algorithm>
#include <bit>

namespace lemark {
namespace {

// In heartbeat intervals.
constexpr int speed_sample_interval = 10;
constexpr int speed_report_lifetime = 3 * speed_sample_interval;
// The shares of a sample's interval that execution must take, for a notice and for a comparison. In a shorter
// time, single preemptions would dominate.
constexpr double min_reported_execution_share = 0.025;
constexpr double min_compared_execution_share = 0.1;
constexpr double min_speed_ratio = 1.35;
constexpr Duration min_saturated_scheduling_delay = std::chrono::milliseconds(2);

}  // namespace

void ExecutionSpeedMonitor::handle_message(const Cause& cause, const ExecutionSpeedNotice& message) {
  reports_[cause.sender] = {
      message.nanoseconds_per_entry,
      runtime_.get_time() + runtime_.options.heartbeat_interval * speed_report_lifetime};
}

void ExecutionSpeedMonitor::handle_tick() {
  const Duration now = runtime_.environment.get_monotonic_time();
  if (now - sample_time_ < runtime_.options.heartbeat_interval * speed_sample_interval) return;
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);
  const ExecutionTotals previous = std::exchange(sampled_totals_, runtime_.status.log.execution);
  const std::chrono::nanoseconds duration = sampled_totals_.duration - previous.duration;
  const uint64_t entry_count = sampled_totals_.entry_count - previous.entry_count;
  own_nanoseconds_per_entry_ = 0;
  if (entry_count == 0 || duration < interval * min_reported_execution_share) return;
  const ExecutionSpeedNotice notice{
      static_cast<uint32_t>(std::min<uint64_t>(duration.count() / entry_count, UINT32_MAX))};
  if (duration >= interval * min_compared_execution_share)
    own_nanoseconds_per_entry_ = notice.nanoseconds_per_entry;
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader != no_replica && leader != runtime_.get_self()) messenger_.send_message(leader, notice);
}

ReplicaSet ExecutionSpeedMonitor::get_faster_voters() const {
  if (runtime_.environment.get_scheduling_delay() < min_saturated_scheduling_delay) return 0;
  ReplicaSet faster_voters = 0;
  int reporter_count = 0;
  for (const auto& [replica, report] : reports_) {
    if (!consensus_.is_voter(replica) || runtime_.get_time() >= report.expiry_time) continue;
    ++reporter_count;
    if (report.nanoseconds_per_entry * min_speed_ratio < own_nanoseconds_per_entry_)
      faster_voters |= to_replica_set(replica);
  }
  return std::popcount(faster_voters) >= std::max(2, (reporter_count + 1) / 2) ? faster_voters : 0;
}

}  // namespace lemark
