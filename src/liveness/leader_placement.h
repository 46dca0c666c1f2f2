#pragma once

#include "liveness/candidate_ranking.h"
#include "liveness/execution_speed_monitor.h"
#include "liveness/slowness_timer.h"
#include "protocol/leadership.h"

namespace lemark {

// Decides when the leader hands over because it is slow, or because another replica is better placed.
class LeaderPlacement : public Component {
 public:
  LeaderPlacement(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                  const LeaderMonitor& leader_monitor, const LinkMonitor& link_monitor,
                  const ExecutionSpeedMonitor& speed_monitor, CandidateRanking& ranking,
                  Leadership& leadership)
      : Component(runtime),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        link_monitor_(link_monitor),
        speed_monitor_(speed_monitor),
        ranking_(ranking),
        leadership_(leadership) {}

  // An operator's request. Unless this replica drains, the new leader then stays for a while, wherever it is.
  void hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback);
  void handle_message(const Cause& cause, const HandoverNotice& message);
  void handle_tick() override;

 private:
  std::optional<HandoverReason> find_placement_reason(const LatencyModel& model, ReplicaId candidate) const;
  // Returns true once that has lasted long enough for a handover.
  bool track_misplacement(bool is_misplaced, Duration elapsed_time);
  void start_handover(ReplicaId successor, HandoverReason reason);
  void announce_handover(ReplicaId successor, HandoverReason reason);
  void record_notice(const HandoverNotice& notice);

  const Consensus& consensus_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  const LinkMonitor& link_monitor_;
  const ExecutionSpeedMonitor& speed_monitor_;
  CandidateRanking& ranking_;
  Leadership& leadership_;

  Duration check_time_{};  // On the monotonic clock, which also advances while this replica is starved.
  SlownessTimer reply_timer_{runtime_.options.election_timeout,
                             runtime_.options.election_timeout* timeouts::min_slow_reply_duration};
  SlownessTimer execution_timer_{runtime_.options.election_timeout,
                                 runtime_.options.election_timeout* timeouts::min_slow_execution_duration};
  Duration misplaced_duration_{};
  Term notice_term_ = 0;
  ReplicaId pinned_leader_ = no_replica;
  Duration pin_deadline_{};
  Duration next_uncorroborated_time_{};
};

}  // namespace lemark
