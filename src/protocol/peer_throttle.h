#pragma once

#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Limits each peer to an estimated fifth of the replica thread. A peer that exceeds it is ignored for a
// while, like one that is down. A correct peer stays far below it.
class PeerThrottle {
 public:
  explicit PeerThrottle(Runtime& runtime) : runtime_(runtime) {}

  bool is_throttled(ReplicaId peer) const { return runtime_.get_time() < peers_.at(peer).resume_time; }
  void charge_message(ReplicaId peer, const PeerMessage& message, size_t encoded_bytes);
  void charge_rejection(ReplicaId peer);
  // For a message that names a configuration after `latest_number`.
  void charge_unknown_configuration(ReplicaId peer, uint64_t latest_number);

 private:
  struct Peer {
    Duration repayment_time{};  // When its share has covered all charges so far.
    Duration resume_time{};
    Duration throttle_duration{};
    uint64_t missing_number = 0;
    Duration configuration_deadline{};
  };

  void charge_cost(ReplicaId peer, Duration cost);

  Runtime& runtime_;

  std::array<Peer, max_replica_count> peers_{};
};

}  // namespace lemark
