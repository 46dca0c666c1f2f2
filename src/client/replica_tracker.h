#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "api/requests.h"
#include "client/backoff.h"
#include "client/poll_share.h"
#include "client/replica_health.h"

namespace lemark {

// Which replicas are near, which are healthy and which one leads, as the clients of one context have
// observed. It affects only where requests go, never whether an answer is accepted. Thread-safe.
class ReplicaTracker {
 public:
  // `sites` holds the voters of each site.
  explicit ReplicaTracker(std::vector<ReplicaSet> sites);

  void set_sites(std::vector<ReplicaSet> sites);
  // As in PollShare.
  void set_member_count(size_t member_count);
  ReplicaSet get_voters() const;
  // Consecutive values spread clients evenly over the nearest replicas.
  uint64_t take_spread_index() { return next_spread_index_++; }
  void record_format_version(ReplicaId replica, FormatVersion version);
  // The version to sign batches for `origin` in. One before version 4 has no signed order, so it needs the
  // report of a second voter.
  std::optional<FormatVersion> confirm_format_version(ReplicaId origin) const;

  // A request is waiting. Returns true if the caller has become the one client that polls for the context.
  // It resumes a suspended poller instead, since a new one would need a handshake with every voter.
  bool record_activity(TimePoint now);
  bool is_idle(TimePoint now) const;
  // The next record_activity calls `resume_polling`, on any thread. That must not call the tracker.
  void suspend_polling(std::function<void()> resume_polling);
  // Ends the caller's role of poller if it is suspended.
  void cancel_suspension();
  // Ends it if it is not.
  void release_polling() { has_active_poller_ = false; }
  // Requests an early round of polls for a client that has waited for `wait_duration`. The rate falls as that
  // grows, so that waiting clients do not add to an overload.
  void request_polls(Clock::duration wait_duration);
  // How soon the poller must call start_polls again.
  Duration get_poll_check_interval() const;
  // Returns the replicas whose status the caller must request now, and report to finish_poll.
  std::vector<ReplicaId> start_polls(TimePoint now);
  // `status` is null if the request failed.
  void finish_poll(ReplicaId replica, const ReplicaStatus* status, TimePoint now);
  void cancel_poll(ReplicaId replica);

  // The leader that a majority of recent status reports names, or no_replica.
  ReplicaId get_confirmed_leader(TimePoint now) const;
  // The term of the last leader that a majority named.
  Term get_majority_term() const;

  // Some client got the receipts of a batch from `replica`, `latency` after sending it.
  void record_receipt(ReplicaId replica, Duration latency, TimePoint now);
  // Until this is long ago, the other clients' silence is only a backlog.
  TimePoint get_receipt_time(ReplicaId replica) const;
  // How long an origin may be silent: a multiple of the latency at the fastest origin in use.
  Duration get_answer_timeout(TimePoint now) const;
  // As in ReplicaHealth.
  Duration get_commit_delay(TimePoint now) const;
  // After this silence of a replica, a client requests polls.
  Duration get_suspicion_timeout(TimePoint now) const;
  // Whether a client may leave a healthy origin now. Moves are spaced, since each costs a TLS handshake.
  bool reserve_move(TimePoint now);
  // A connection is lost. The handshakes that restore service go first.
  void postpone_moves(TimePoint now);
  // A replica has refused a request for overload. Polls become rare, and optional moves wait.
  void record_overload(TimePoint now);
  // As in ReplicaHealth.
  void record_refusal(ReplicaId replica, TimePoint now);
  void record_delay(ReplicaId replica, TimePoint start_time, TimePoint now);
  // Whether the client with `spread_index` must leave `replica`.
  bool is_failing(ReplicaId replica, uint64_t spread_index, TimePoint now) const;
  bool is_suspended(ReplicaId replica, TimePoint now) const;
  // Those that at least some clients use.
  ReplicaSet get_healthy_voters(TimePoint now) const;

  // A healthy voter of the nearest site that has one outside `excluded_replicas`, or no_replica. Sites at
  // about the same distance count as one. A failure within a site moves only the clients of that replica.
  // While some voters are remote, it is the leader only if fewer than two followers are as near.
  // `spread_index` 0 is among the last to avoid a slow replica.
  ReplicaId find_nearest_replica(uint64_t spread_index, ReplicaSet excluded_replicas, TimePoint now);
  // The next voter in turn, preferring those that have not failed lately. Returns one of
  // `excluded_replicas` only if there is no other.
  ReplicaId select_replica(ReplicaSet excluded_replicas, TimePoint now);
  // The nearest replica whose reads succeed, or else the next in turn.
  ReplicaId select_read_replica(uint64_t spread_index, ReplicaSet excluded_replicas, TimePoint now);
  // The result of a read.
  void record_success(ReplicaId replica);
  void record_failure(ReplicaId replica, TimePoint now);

 private:
  struct ReplicaState {
    TimePoint report_expiry_time;  // Until then, the next two fields are current.
    Term reported_term = 0;
    ReplicaId reported_leader = no_replica;
    std::optional<TimePoint> next_trial_time;  // Set from a failed read until a successful one.
    FormatVersion format_version = 0;          // 0 without a report, and after a failed poll.
    TimePoint receipt_time;
    Duration smoothed_latency{};
  };

  void update_leader(TimePoint now);
  Duration scale_urgent_interval(Duration interval) const;
  Duration compute_answer_timeout(TimePoint now) const;
  ReplicaId select_nearest_replica(uint64_t spread_index, ReplicaSet excluded_replicas, TimePoint now);
  ReplicaId select_next_replica(ReplicaSet excluded_replicas, TimePoint now);

  std::atomic<uint64_t> next_spread_index_;
  std::atomic<bool> has_active_poller_ = false;
  std::atomic<TimePoint> activity_time_;
  mutable std::mutex mutex_;              // Guards the rest.
  std::function<void()> resume_polling_;  // Set while the poller is suspended.
  std::vector<ReplicaSet> sites_;
  ReplicaSet voters_ = 0;
  ReplicaSet near_voters_ = 0;
  ReplicaHealth health_;
  PollShare poll_share_;
  std::array<ReplicaState, max_replica_count> replicas_;
  Term majority_term_ = 0;
  ReplicaId confirmed_leader_ = no_replica;
  TimePoint confirmation_expiry_time_;
  TimePoint last_poll_time_;
  Duration requested_poll_interval_ = Duration::max();  // The least since last_poll_time_.
  TimePoint overload_expiry_time_;
  TimePoint next_move_time_;
  uint64_t poll_round_count_ = 0;
  ReplicaId last_selected_ = 0;
};

// The empty set for no_replica.
inline ReplicaSet to_excluded_set(ReplicaId replica) {
  return replica == no_replica ? 0 : to_replica_set(replica);
}

}  // namespace lemark
