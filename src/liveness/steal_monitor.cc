#include "liveness/steal_monitor.h"

#include <algorithm>

namespace lemark {
namespace {

// In heartbeat intervals.
constexpr int steal_sample_interval = 10;
constexpr int steal_report_lifetime = 4 * steal_sample_interval;
constexpr Duration delay_per_stolen_percent = std::chrono::microseconds(250);
// A handover delays every open transfer, so the leader stays while another machine is only a little better.
constexpr Duration incumbent_allowance = std::chrono::milliseconds(2);

}  // namespace

void StealMonitor::handle_message(const Cause& cause, const StealNotice& message) {
  reports_[cause.sender] = {
      delay_per_stolen_percent * message.stolen_percent,
      runtime_.get_time() + runtime_.options.heartbeat_interval * steal_report_lifetime};
}

void StealMonitor::handle_tick() {
  const Duration now = runtime_.get_time();
  if (now < next_sample_time_) return;
  next_sample_time_ = now + runtime_.options.heartbeat_interval * steal_sample_interval;
  std::erase_if(reports_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  const std::optional<double> fraction = runtime_.environment.measure_stolen_fraction();
  if (!fraction) return;
  const StealNotice notice{static_cast<uint8_t>(*fraction * 100)};
  own_delay_ = std::max(delay_per_stolen_percent * notice.stolen_percent - incumbent_allowance, Duration{});
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader != no_replica && leader != runtime_.get_self()) messenger_.send_message(leader, notice);
}

Duration StealMonitor::estimate_leader_delay(ReplicaId replica, ReplicaId ignored) const {
  const auto found = reports_.find(replica);
  if (found == reports_.end()) return own_delay_;
  if (replica != ignored) return found->second.delay;
  Duration min_other_delay = own_delay_;
  for (const auto& [peer, report] : reports_) {
    if (peer != ignored) min_other_delay = std::min(min_other_delay, report.delay);
  }
  return std::max(found->second.delay, min_other_delay);
}

}  // namespace lemark
