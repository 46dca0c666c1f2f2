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
  // Whether `peer` reads the messages of a replica whose signer state is unconfirmed.
  bool accepts_unconfirmed(ReplicaId peer) const {
    return runtime_.environment.get_announced_version(peer) >= guarded_format_version;
  }
  // Sends `message` to every peer that accepts_unconfirmed.
  void broadcast_unconfirmed(const PeerMessage& message);
  void broadcast_message(const PeerMessage& message);
  // `sender` is authenticated. An Error from `handle_message` rejects the message.
  void receive_message(ReplicaId sender, const SharedBytes& encoded, const Handler& handle_message);
  // Traces, counts and logs the refusal of a message of type `message_name`.
  void reject_message(const Cause& cause, std::string_view message_name, const Error& error);

 private:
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
