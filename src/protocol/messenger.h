#pragma once

#include <array>

#include "common/error.h"
#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/peer_throttle.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

Channel select_channel(const PeerMessage& message);

// Stamps and encodes the messages to peers, and decodes and refuses those from them.
class Messenger {
 public:
  using Handler = std::function<void(const Cause& cause, const PeerMessage& message)>;

  Messenger(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
            PeerThrottle& peer_throttle)
      : runtime_(runtime),
        consensus_(consensus),
        configurations_(configurations),
        peer_throttle_(peer_throttle) {}

  // See Environment::defer_message for `max_delay`, which needs a control message.
  void send_message(ReplicaId peer, PeerMessage message, Duration max_delay = {});
  void broadcast_message(const PeerMessage& message);
  // `sender` is authenticated. An Error from `handle_message` rejects the message.
  void receive_message(ReplicaId sender, const SharedBytes& encoded, const Handler& handle_message);
  // Traces, counts and logs the refusal of a message of type `message_name`.
  void reject_message(const Cause& cause, std::string_view message_name, const Error& error);

 private:
  bool is_connection_verified(ReplicaId peer) const;
  // Whether a fork or CheckpointSurvey forbids exchanging `message` with `peer`.
  bool is_message_blocked(ReplicaId peer, const PeerMessage& message) const;
  // The version that a peer needs to read `message`.
  FormatVersion get_message_version(const PeerMessage& message) const;
  // Asks `peer` for later configurations, at a limited rate.
  void request_configurations(ReplicaId peer);

  Runtime& runtime_;
  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  PeerThrottle& peer_throttle_;

  Duration next_rejection_log_time_{};
  std::array<Duration, max_replica_count> next_request_times_{};
};

}  // namespace lemark
