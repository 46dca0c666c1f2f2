#pragma once

#include "client/connections.h"

namespace lemark {

// Decides when a client submits through a follower, because the leader does not serve it.
// Every method runs on the executor's thread.
class ForwardingPolicy {
 public:
  explicit ForwardingPolicy(Connections& connections);

  // The leader to avoid, or no_replica if batches go to the leader.
  ReplicaId get_bypassed_leader() const { return bypassed_leader_; }
  bool is_forwarding() const { return bypassed_leader_ != no_replica; }

  // Call it every few milliseconds while transfers wait. Returns true if the stream must be replaced.
  bool check_progress(TimePoint now);
  void record_receipt();
  // The stream has failed. If it was to a follower, another one is tried soon.
  void record_failure();
  // `replica` has refused a request with a permanent error. Returns true if another replica is to be asked
  // first.
  bool retry_refusal(ReplicaId replica);

 private:
  void start_forwarding(ReplicaId leader, TimePoint now);

  Connections& connections_;
  ReplicaId bypassed_leader_ = no_replica;
  TimePoint forwarding_deadline_;
  Duration forwarding_duration_;
  TimePoint last_check_time_;
  // Since the last receipt.
  Duration wait_time_{};
  bool has_retried_refusal_ = false;
  // The part of wait_time_ in which a majority named stalled_leader_.
  Duration stall_time_{};
  ReplicaId stalled_leader_ = no_replica;
};

}  // namespace lemark
