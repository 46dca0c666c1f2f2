#pragma once

#include "api/requests.h"
#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "protocol/candidate_order.h"
#include "protocol/configuration_chain.h"
#include "protocol/confirmation_pacer.h"
#include "protocol/leader_monitor.h"
#include "protocol/ledger_clock.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "protocol/relay_plan.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

struct FrameTimes {
  Timestamp ledger_time = 0;  // 0 if ledger time must not advance.
  Timestamp clock_time = 0;   // See FrameInput.
  TimeReport time_report;
};

// The leader's view of its followers: heartbeats, check-quorum, ledger time, relays and handover.
class Leadership : public Component {
 public:
  Leadership(Runtime& runtime, const Ledger& ledger, Consensus& consensus,
             const ConfigurationChain& configurations, LedgerClock& ledger_clock, Messenger& messenger,
             LeaderMonitor& leader_monitor, const CandidateOrder& ranking, ProtocolLog& log,
             ConfirmationPacer& pacer)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        configurations_(configurations),
        ledger_clock_(ledger_clock),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        ranking_(ranking),
        log_(log),
        pacer_(pacer) {}

  void start_term(const ElectionCertificate& election, const Cause& cause);
  // `message` has this term.
  void record_reply(const Cause& cause, const HeartbeatReply& message);
  // Steps down in order to stand again. Returns false, and does nothing, if that would exceed its rate limit.
  bool resign_for_reelection();
  // A co-signature shows sooner than a heartbeat reply that `peer` holds `checkpoint`.
  void observe_cosignature(ReplicaId peer, EntryId checkpoint) {
    followers_.at(peer).cosigned_id = checkpoint;
  }
  void observe_clock(ReplicaId peer, Timestamp wall_time);

  FrameTimes select_frame_times(std::span<const MemberTime> member_times);
  // True if the leader should append a checkpoint only to advance ledger time.
  bool is_idle_checkpoint_due() const { return runtime_.get_time() >= idle_checkpoint_time_; }
  // The followers that are not recovering and lag by at most a few heartbeats, or by less than `max_lag`. A
  // lag includes the round trip. Requires leadership.
  ReplicaSet get_caught_up_followers(Duration max_lag = {}) const;
  bool is_backfilling(ReplicaId peer) const { return followers_.at(peer).reply.is_backfilling; }
  // Whether the leader, or a voter that responds, lacks no entry of the history.
  bool has_whole_history() const;
  // Whether the leader and a majority have disk space for more writes.
  bool has_disk_space() const;
  // The target of a handover in progress, or no_replica. The leader appends no transfer meanwhile.
  ReplicaId get_successor() const { return successor_; }
  void hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback);
  // The first of CandidateOrder's candidates that has caught up, or no_replica. Requires leadership.
  ReplicaId find_best_candidate(ReplicaSet excluded_replicas = 0) const;
  void start_handover(ReplicaId successor);

  void handle_tick() override;
  void make_progress() override;

 private:
  struct Follower {
    HeartbeatReply reply;
    Duration reply_time{};
    EntryId cosigned_id;
    uint64_t incarnation = 0;
    Timestamp wall_time = 0;       // The latest that it has reported, or 0.
    Duration wall_time_arrival{};  // On this replica's monotonic clock.
  };
  struct HandoverRequest {
    Callback<ReplicaId> callback;
    Duration deadline{};
  };

  // The followers that replied in this term within `max_silence`, and are not recovering.
  ReplicaSet get_responsive_followers(Duration max_silence) const;
  // Of those among them whose logs have reached this term.
  FollowerLags measure_lags(Duration max_silence) const;
  // Its own clock and those of the voters that are known, from the latest to the earliest.
  std::vector<std::pair<Timestamp, ReplicaId>> list_voter_clocks() const;
  VoterTimes get_voter_times() const;
  bool can_clocks_set_first_time(Duration now) const;
  ReplicaId select_successor() const;
  void send_heartbeats();
  Timestamp get_reference_time() const;
  bool is_reset_pending() const;
  void update_ledger_clock(Duration monotonic_time);
  void check_health();
  void advance_handover();
  void resign_leadership(ReplicaId successor);
  void answer_handover_requests();

  const Ledger& ledger_;
  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  LedgerClock& ledger_clock_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  const CandidateOrder& ranking_;
  ProtocolLog& log_;
  ConfirmationPacer& pacer_;

  ElectionCertificate election_;
  std::array<Follower, max_replica_count> followers_{};
  RelayPlan relay_plan_;
  TopologySelector topology_selector_;
  Timestamp uncommitted_time_ = 0;  // The first ledger time other than 0 of this replica's latest term.
  Duration idle_checkpoint_time_{};
  Duration term_start_time_{};
  Duration next_heartbeat_time_{};
  // The last index of recent heartbeats, oldest first.
  std::deque<LogIndex> announced_indexes_;
  LogIndex last_commit_index_ = 0;
  Duration last_commit_time_{};
  Duration next_reelection_time_{};

  ReplicaId successor_ = no_replica;
  Duration handover_start_time_{};
  Duration handover_deadline_{};
  bool is_drained_ = false;
  std::vector<HandoverRequest> handover_requests_;
};

}  // namespace lemark
