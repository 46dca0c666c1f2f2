#pragma once

#include "liveness/commit_lag.h"
#include "liveness/flow_meter.h"
#include "liveness/input_monitor.h"
#include "liveness/link_monitor.h"

namespace lemark {

// Exchanges BacklogNotices, and so knows which replicas wait for slow links, and which lag behind the commit.
class BacklogMonitor : public Component {
 public:
  struct LinkSpeeds {
    ReplicaSet fast_replicas = 0;  // The leader, and those that respond and report no slow input.
    ReplicaSet slow_replicas = 0;
  };

  BacklogMonitor(Runtime& runtime, ReplicationStatus& status, const Consensus& consensus,
                 Messenger& messenger, const LeaderMonitor& leader_monitor, ProtocolLog& log,
                 const CommitLag& commit_lag, const LinkMonitor& link_monitor,
                 const InputMonitor& input_monitor)
      : Component(runtime),
        status_(status),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log),
        commit_lag_(commit_lag),
        link_monitor_(link_monitor),
        input_monitor_(input_monitor) {}

  void handle_message(const Cause& cause, const BacklogNotice& message);
  void handle_tick() override;

  bool has_slow_input() const { return own_notice_.slow_senders != 0; }
  bool is_slow_sender(ReplicaId peer) const { return contains_replica(own_notice_.slow_senders, peer); }
  // Both sets are empty without a leader.
  LinkSpeeds classify_replicas() const;
  // Whether a majority commits while `replica`, which may be this one, lacks committed entries.
  bool is_lagging(ReplicaId replica) const { return get_notice(replica).is_lagging; }
  // The replicas that respond, and report neither a lag nor slow input.
  ReplicaSet get_current_replicas() const;
  // Whether origins may recently have sent this replica no blocks, because it lagged.
  bool has_recently_lagged() const { return runtime_.get_time() < recent_lag_deadline_; }

 private:
  struct ReceivedNotice {
    BacklogNotice notice;
    Duration expiry_time{};
  };

  BacklogNotice get_notice(ReplicaId replica) const;
  void observe_commits();
  ReplicaSet get_unproductive_senders() const;
  void update_own_notice();
  bool is_commit_waiting_for_links() const;
  bool are_announced_frames_arriving();
  void update_busy_state();

  ReplicationStatus& status_;
  const Consensus& consensus_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  const CommitLag& commit_lag_;
  const LinkMonitor& link_monitor_;
  const InputMonitor& input_monitor_;

  std::array<ReceivedNotice, max_replica_count> notices_{};
  BacklogNotice own_notice_;
  Duration next_notice_time_{};
  Duration recent_lag_deadline_{};
  Duration slow_output_deadline_{};

  EntryId certified_id_;
  Duration certified_time_{};  // When certified_id_ last changed.
  EntryId commit_id_;
  std::array<uint64_t, max_replica_count> bytes_at_commit_{};  // Per peer, when either ID last changed.

  Duration caught_up_time_{};  // When the log last had every entry that the leader had announced.
  FlowMeter appended_flow_;
};

}  // namespace lemark
