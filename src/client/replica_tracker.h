#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "api/requests.h"
#include "client/backoff.h"

namespace lemark {

// Which replica leads and which are reachable, as the clients of one process have observed.
// It affects only where requests go, never whether an answer is accepted. Thread-safe.
class ReplicaTracker {
 public:
  explicit ReplicaTracker(ReplicaSet voters);

  void set_voters(ReplicaSet voters);
  ReplicaSet get_voters() const;

  // The presumed leader, or no_replica.
  ReplicaId get_leader() const;
  // The leader that a majority of recent status reports names, or no_replica.
  ReplicaId get_confirmed_leader(TimePoint now) const;
  // The term of the last leader that a majority named.
  Term get_majority_term() const;
  // `replica` answered a probe as the leader.
  void record_leader(ReplicaId replica);
  // `replica` refused a write, and named `leader_hint`, which may be no_replica.
  void record_redirect(ReplicaId replica, ReplicaId leader_hint);

  // Some client got a receipt from `replica`. Until that is long ago, the others' silence is only a backlog.
  void record_receipt(ReplicaId replica, TimePoint now) { receipt_times_.at(replica) = now; }
  TimePoint get_receipt_time(ReplicaId replica) const { return receipt_times_.at(replica); }

  // Returns the replicas whose status the caller must request now, and report to finish_poll.
  std::vector<ReplicaId> start_polls(TimePoint now);
  // Adopts the leader that a majority names or, if no majority answers for some time, that most name.
  // One replica's claim therefore cannot divert clients from a working leader. `status` is null if the
  // request failed.
  void finish_poll(ReplicaId replica, const ReplicaStatus* status, TimePoint now);

  // The next voter in turn, preferring those that answer polls and have not failed lately. Returns
  // `excluded_replica` only if it is the only voter.
  ReplicaId select_replica(ReplicaId excluded_replica, TimePoint now);
  // Like select_replica, but concurrent reads go to one voter for a few hundred queries, so that they share
  // its read barriers. The caller reports each of the `query_count` results to record_success or
  // record_failure.
  ReplicaId select_read_replica(size_t query_count, TimePoint now);
  void record_success(ReplicaId replica);
  void record_failure(ReplicaId replica, TimePoint now);

 private:
  struct ReplicaState {
    bool is_polling = false;
    TimePoint next_poll_time;
    TimePoint report_expiry_time;  // Until then, the next two fields are current.
    Term reported_term = 0;
    ReplicaId reported_leader = no_replica;
    std::optional<TimePoint> next_trial_time;  // Set from a failure until a success.
  };

  struct ReadGroup {
    ReplicaId replica = no_replica;
    size_t query_count = 0;
    size_t answer_count = 0;
  };

  void update_leader(TimePoint now);
  ReplicaSet get_live_voters(TimePoint now) const;
  ReplicaId select_next_replica(ReplicaId excluded_replica, TimePoint now);

  std::array<std::atomic<TimePoint>, max_replica_count> receipt_times_{};
  mutable std::mutex mutex_;  // Guards the rest.
  ReplicaSet voters_;
  std::array<ReplicaState, max_replica_count> replicas_;
  ReplicaId leader_ = no_replica;
  Term majority_term_ = 0;
  ReplicaId confirmed_leader_ = no_replica;
  TimePoint confirmation_expiry_time_;
  TimePoint search_start_time_;
  TimePoint last_poll_time_;
  ReplicaId last_selected_ = 0;
  ReadGroup read_group_;
};

}  // namespace lemark
