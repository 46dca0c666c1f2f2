#pragma once

#include "protocol/commit_lag.h"
#include "protocol/flow_meter.h"
#include "protocol/input_monitor.h"
#include "protocol/link_monitor.h"

namespace lemark {

// In election timeouts: how long slow links may suspend a timeout of replication.
constexpr int max_slow_link_duration = 128;

// Exchanges BacklogNotices, and so knows which replicas wait for slow links, and which lag behind the commit.
class BacklogMonitor : public Component {
 public:
  BacklogMonitor(Runtime& runtime, const LocalConditions& conditions, const Consensus& consensus,
                 Messenger& messenger, LeaderMonitor& leader_monitor, ProtocolLog& log,
                 const CommitLag& commit_lag, const LinkMonitor& link_monitor,
                 const InputMonitor& input_monitor)
      : Component(runtime),
        conditions_(conditions),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log),
        commit_lag_(commit_lag),
        link_monitor_(link_monitor),
        input_monitor_(input_monitor) {}

  void handle_message(const Cause& cause, const BacklogNotice& message);
  void handle_tick() override;

  // True while nothing commits because every majority has a voter whose frames are still arriving. One leader
  // can cause this for at most max_slow_link_duration, and is then replaced.
  bool is_commit_waiting_for_links() const { return is_commit_waiting_; }
  bool has_slow_input() const { return own_notice_.slow_senders != 0; }
  // True while this replica's groups reach the leader slowly, or frames reach this replica slowly.
  bool has_slow_origin_link() const;
  bool had_slow_output() const { return runtime_.get_time() < slow_output_deadline_; }
  // True while this replica sees a cause of delay that another leader would not remove, or a slow link of the
  // leader. Entries that merely commit are none, since a leader can append them at will.
  bool is_replication_busy() const { return is_replication_busy_; }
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
  void update_own_notice();
  bool does_majority_need_slow_link() const;
  void update_commit_wait();
  bool are_announced_frames_arriving();
  void update_busy_state();

  const LocalConditions& conditions_;
  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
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
  Duration tick_time_{};
  ReplicaId timed_leader_ = no_replica;
  Duration commit_wait_duration_{};  // Under timed_leader_.
  bool is_commit_waiting_ = false;

  Duration caught_up_time_{};  // When the log last had every entry that the leader had announced.
  FlowMeter appended_flow_;
  bool is_replication_busy_ = false;
};

}  // namespace lemark
