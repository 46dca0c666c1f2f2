#pragma once

#include "liveness/backlog_monitor.h"

namespace lemark {

// Selects the source of a lagging follower. Such a follower needs whole frames at more than the ledger's
// rate, so only the one with the lowest ID begins with the leader, and each other one with a different peer.
// It moves to the next source whenever its lag does not shrink, and leaves the leader once another one has
// caught up.
class CatchUpRouter : public Component {
 public:
  CatchUpRouter(Runtime& runtime, const Consensus& consensus, const LeaderMonitor& leader_monitor,
                const CommitLag& commit_lag, const LinkMonitor& link_monitor,
                const BacklogMonitor& backlog_monitor)
      : Component(runtime),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        commit_lag_(commit_lag),
        link_monitor_(link_monitor),
        backlog_monitor_(backlog_monitor) {}

  // Returns no_replica if the leader should be the source.
  ReplicaId get_source() const { return source_; }
  // Returns to the leader, at least until the next check of the lag.
  void abandon_source() { source_ = no_replica; }

  void handle_tick() override;

 private:
  struct Check {
    uint64_t missing_entry_count = 0;
    LogIndex last_index = 0;
    uint64_t appended_bytes = 0;   // Of LogStatus.
    uint64_t abandoned_bytes = 0;  // Of ReceiverStatus.
  };

  ReplicaSet get_lagging_replicas() const;
  ReplicaId select_source() const;
  uint64_t count_missing_entries() const;
  void schedule_check();
  bool is_catching_up(const Check& check) const;
  bool is_leader_slower_than_peers(ReplicaSet lagging_replicas) const;

  const Consensus& consensus_;
  const LeaderMonitor& leader_monitor_;
  const CommitLag& commit_lag_;
  const LinkMonitor& link_monitor_;
  const BacklogMonitor& backlog_monitor_;

  ReplicaId source_ = no_replica;
  size_t failure_count_ = 0;
  ReplicaSet lagged_replicas_ = 0;  // Until return_time_.
  Duration return_time_{};          // When the leader becomes the source again.
  Duration next_check_time_{};
  std::optional<Check> last_check_;  // Empty until the first check of this lag.
};

}  // namespace lemark
