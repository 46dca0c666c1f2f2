#pragma once

#include <array>
#include <optional>

#include "api/requests.h"
#include "client/backoff.h"

namespace lemark {

// Calls `function` with each member of `replicas`, in increasing order.
void visit_replicas(ReplicaSet replicas, const auto& function) {
  for (; replicas != 0; replicas &= replicas - 1)
    function(static_cast<ReplicaId>(std::countr_zero(replicas)));
}

// The round trip and the health of each voter, from status polls. Not thread-safe.
//
// A replica fails only in comparison with a majority. So a ledger that is slow or electing, or a client that
// is short of CPU, moves no request, and no single replica's report can mark another as failing.
class ReplicaHealth {
 public:
  void set_voters(ReplicaSet voters) { voters_ = voters; }

  // Returns the voters without an outstanding poll, which have one from now on. `tolerance` is how far a
  // replica may be behind the majority.
  ReplicaSet start_polls(Duration tolerance, TimePoint now);
  // `status` is null if the poll failed. `leader` is the one that a majority names, or no_replica.
  void finish_poll(ReplicaId replica, const ReplicaStatus* status, ReplicaId leader, TimePoint now);
  void cancel_poll(ReplicaId replica) { replicas_[replica].poll_time.reset(); }
  // `replica` is unreachable, or has refused to be an origin. It fails for a short time.
  void record_refusal(ReplicaId replica, TimePoint now);
  // `replica` has left a batch unanswered since `start_time`. Returns true if it fails for that, which
  // requires that the ledger has been committing meanwhile.
  bool record_delay(ReplicaId replica, TimePoint start_time, TimePoint now);

  ReplicaSet get_failing_voters(TimePoint now) const;
  // Whether further polls must show if a replica's lag lasts.
  bool has_unconfirmed_lag(TimePoint now) const;
  // The least one among `replicas`, or Duration::max() if none has answered.
  Duration get_round_trip(ReplicaSet replicas) const;

 private:
  struct ReplicaState {
    std::optional<TimePoint> poll_time;  // Of the outstanding poll.
    LogIndex required_commit_index = 0;  // Of its answer.
    TimePoint answered_poll_time;
    LogIndex commit_index = 0;
    Duration round_trip = Duration::max();
    TimePoint leader_mismatch_time = TimePoint::max();  // Since then it has not named the majority's leader.
    TimePoint lag_start_time = TimePoint::max();  // Since then each answer has been behind the majority.
    // A series of unanswered batches.
    TimePoint delay_start_time;
    TimePoint last_delay_time;
    bool is_unhealthy = false;
    TimePoint degradation_time = TimePoint::max();  // Since then each answer has had is_healthy false.
    TimePoint refusal_expiry_time;
    TimePoint suspension_expiry_time;
    Duration suspension_duration{};
  };

  // The highest value of `field` that a majority has reached.
  template <typename Value>
  Value compute_majority_value(Value ReplicaState::*field) const;
  // Keeps a slow replica failing for seconds, although its polls may succeed.
  bool suspend_replica(ReplicaId replica, TimePoint now);

  ReplicaSet voters_ = 0;
  std::array<ReplicaState, max_replica_count> replicas_;
  Duration tolerance_{};
  LogIndex commit_index_ = 0;  // The majority's. It has risen steadily between the next two times.
  TimePoint progress_start_time_;
  TimePoint progress_time_;
  // Two samples of commit_index_. The earlier is at least tolerance_ old.
  LogIndex earlier_commit_index_ = 0;
  LogIndex sampled_commit_index_ = 0;
  TimePoint sample_time_;
  TimePoint next_suspension_time_;
};

}  // namespace lemark
