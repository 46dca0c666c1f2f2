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

// Each client belongs to one of these groups, which leave a slow replica in the order of their numbers.
constexpr int client_group_count = 10;

// The round trip and the health of each voter, from status polls. Not thread-safe.
//
// A replica fails only in comparison with a majority. So a ledger that is slow or electing, or a client that
// is short of CPU, moves no request, and no single replica's report can mark another as failing.
//
// All clients leave a replica that is silent or does not commit. One that is only slow may be slow because of
// those clients, which would then overload the next replica. So it loses one group at a time, while it stays
// slow.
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
  // `replica` has left a batch unanswered since `start_time`, and sent its last receipt at `receipt_time`.
  // That counts only if the ledger has committed entries that it appended much later than `start_time`.
  void record_delay(ReplicaId replica, TimePoint start_time, TimePoint receipt_time, TimePoint now);

  // The voters that the clients of `group` avoid. Every group avoids those of the last one.
  ReplicaSet get_failing_voters(TimePoint now, int group = client_group_count - 1) const;
  // Whether any group avoids `replica` because it is slow.
  bool is_suspended(ReplicaId replica, TimePoint now) const {
    return replicas_[replica].count_suspended_groups(now) > 0;
  }
  // Whether further polls must show if a replica stays slow.
  bool has_suspected_replica(TimePoint now) const { return now < suspicion_expiry_time_; }
  // How long the majority has lately taken to commit an entry of its log. It is zero on an idle ledger.
  Duration get_commit_delay(TimePoint now) const;
  // The least one among `replicas`, or Duration::max() if none has answered.
  Duration get_round_trip(ReplicaSet replicas) const;

 private:
  struct ReplicaState {
    std::optional<TimePoint> poll_time;  // Of the outstanding poll.
    LogIndex required_commit_index = 0;  // Of its answer.
    TimePoint answered_poll_time;
    LogIndex last_index = 0;
    LogIndex commit_index = 0;
    TimePoint commit_time;  // When commit_index last rose.
    Duration queue_delay{};
    Duration round_trip = Duration::max();
    TimePoint leader_mismatch_time = TimePoint::max();  // Since then it has not named the majority's leader.
    // Since then each answer has been behind the majority, or has had a longer queue.
    TimePoint backlog_start_time = TimePoint::max();
    // A series of unanswered batches.
    TimePoint delay_start_time;
    TimePoint last_delay_time;
    bool is_unhealthy = false;
    TimePoint degradation_time = TimePoint::max();  // Since then each answer has had is_healthy false.
    TimePoint refusal_expiry_time;
    // This many groups avoid it from suspension_time for suspension_duration, and then return one by one.
    int suspended_group_count = 0;
    TimePoint suspension_time;
    Duration suspension_duration{};

    int count_suspended_groups(TimePoint now) const;
  };

  // The highest value of `field` that a majority has reached.
  template <typename Value>
  Value compute_majority_value(Value ReplicaState::*field) const;
  void update_progress(TimePoint now);
  void check_backlog(ReplicaState& state, TimePoint now);
  bool has_longer_queue(const ReplicaState& state) const;
  // Moves one further group away from a slow replica, or all groups if it `is_stalled`.
  void suspend_groups(ReplicaState& state, bool is_stalled, TimePoint now);

  ReplicaSet voters_ = 0;
  std::array<ReplicaState, max_replica_count> replicas_;
  Duration tolerance_{};
  TimePoint poll_round_time_;
  TimePoint suspicion_expiry_time_;
  // The majority's values.
  Duration queue_delay_{};
  LogIndex last_index_ = 0;
  LogIndex commit_index_ = 0;
  // last_index_ has risen in every round of polls between these two times.
  TimePoint append_start_time_;
  TimePoint append_time_;
  // The entry that last_index_ rose to at that time, until it commits.
  std::optional<std::pair<LogIndex, TimePoint>> uncommitted_append_;
  // Of the last such entry that has committed.
  TimePoint committed_append_time_;
  Clock::duration commit_delay_{};
  // Two samples of commit_index_. The earlier is at least tolerance_ old.
  LogIndex earlier_commit_index_ = 0;
  LogIndex sampled_commit_index_ = 0;
  TimePoint sample_time_;
};

}  // namespace lemark
