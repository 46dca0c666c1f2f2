#pragma once

#include "client/replica_tracker.h"

namespace lemark {

// Decides which replicas one client avoids, because they seem healthy but do not serve it.
// Every method runs on the executor's thread.
class BypassPolicy {
 public:
  explicit BypassPolicy(ReplicaTracker& tracker);

  ReplicaSet get_bypassed_replicas() const { return bypassed_replicas_; }
  bool is_bypassing() const { return bypassed_replicas_ != 0; }
  // For how long transfers have waited since the last receipt.
  Duration get_wait_time() const { return wait_time_; }

  // Call it every few milliseconds while transfers wait. `origin` is no_replica if the client has none.
  // Returns true if the stream must be replaced.
  bool check_progress(ReplicaId origin, TimePoint now);
  void record_receipt();
  // `replica` has refused a request with a permanent error. Returns true if another replica is to be asked
  // first.
  bool retry_refusal(ReplicaId replica);
  void bypass_replica(ReplicaId replica, TimePoint now);

 private:
  ReplicaTracker& tracker_;
  ReplicaSet bypassed_replicas_ = 0;
  TimePoint bypass_deadline_;
  Duration bypass_duration_;
  TimePoint last_check_time_;
  // Since the last receipt.
  Duration wait_time_{};
  bool has_retried_refusal_ = false;
  // The part of wait_time_ in which a majority named stalled_leader_.
  Duration stall_time_{};
  ReplicaId stalled_leader_ = no_replica;
};

}  // namespace lemark
