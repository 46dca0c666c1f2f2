#pragma once

#include "protocol/leader_monitor.h"
#include "runtime/timeouts.h"

namespace lemark {

// Measures how long one leader has left an entry unappended. A new term of the same leader does not restart
// it.
class OmissionTimer {
 public:
  OmissionTimer(const Runtime& runtime, const LeaderMonitor& leader_monitor)
      : runtime_(runtime), leader_monitor_(leader_monitor) {}

  // Call it in every tick. The time since the previous call counts only if `is_running`.
  void advance_timer(bool is_running) {
    const Duration elapsed_time = runtime_.get_time() - std::exchange(tick_time_, runtime_.get_time());
    const ReplicaId leader = leader_monitor_.get_leader();
    if (leader == no_replica) return;
    if (std::exchange(leader_, leader) != leader) return reset_timer();
    if (!is_running || runtime_.status.replication.is_commit_waiting_for_links) return;
    duration_ += runtime_.status.replication.is_busy ? elapsed_time / busy_timeout_factor : elapsed_time;
  }
  void reset_timer() { duration_ = {}; }
  // Slow syncs make replication busy, so one sync counted here stands for the four of a commit.
  Duration get_duration() const { return duration_ - runtime_.status.storage.quorum_sync_duration; }

 private:
  const Runtime& runtime_;
  const LeaderMonitor& leader_monitor_;

  ReplicaId leader_ = no_replica;
  Duration tick_time_{};
  Duration duration_{};
};

}  // namespace lemark
