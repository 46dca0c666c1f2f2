#pragma once

#include "liveness/omission_timer.h"
#include "pipeline/proposer.h"

namespace lemark {

// A rebooted replica counts fully only once the leader has appended its nonce. A leader that omits nonces
// could so keep the ledger one failure away from an outage, and the requester alone cannot replace it.
//
// So a requester that waits too long asks the followers too. Each passes the nonce on, and complains if it
// does not appear in its log. As the leader, this component appends the nonces.
class NonceForwarder : public Component, public FrameObserver {
 public:
  NonceForwarder(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                 LeaderMonitor& leader_monitor, ProtocolLog& log, FrameLog& frame_log, Proposer& proposer)
      : Component(runtime),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log),
        proposer_(proposer),
        timer_(runtime, leader_monitor) {
    frame_log.add_frame_observer(*this);
  }

  void handle_message(const Cause& cause, const NonceRequest& message);
  void handle_message(const Cause& cause, const ForwardedNonce& message);
  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                    const FrameSummary& summary) override;
  void handle_rollback(LogIndex /*last_index*/) override {}
  void handle_tick() override;

 private:
  struct TimedNonce {
    ForwardedNonce message;
    ReplicaId leader = no_replica;
    int send_count = 0;
  };

  // Does nothing before `next_time`, and then advances it.
  void append_nonce(const Cause& cause, const ForwardedNonce& nonce, Duration& next_time);
  void broadcast_own_nonce(ReplicaId leader);
  void forward_timed_nonce();

  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  Proposer& proposer_;

  // One is enough to expose a leader. A bad requester can occupy it only under a correct leader.
  std::optional<TimedNonce> timed_nonce_;
  OmissionTimer timer_;
  Duration next_forward_time_{};
  Duration next_broadcast_time_{};
  // As the leader, per sender. With one limit per requester, a bad one could make it drop the followers'
  // copies.
  std::array<Duration, max_replica_count> next_request_times_{};
  std::array<Duration, max_replica_count> next_copy_times_{};
};

}  // namespace lemark
