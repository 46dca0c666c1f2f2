#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>

#include "runtime/environment.h"

namespace lemark {

struct TransportOptions {
  std::string listen_address;
  // Addresses that replace the configuration's, for peers behind a proxy or address translation.
  std::map<ReplicaId, std::string> peer_addresses;
  // A connection without input for this long is closed and reopened.
  Duration peer_timeout = std::chrono::milliseconds(800);
  size_t thread_count = 3;
  // If set, no connection is opened to a peer whose address it refuses.
  std::function<bool(const std::string& address)> is_address_allowed;

  const std::string& get_peer_address(const ReplicaRecord& peer) const {
    const auto found = peer_addresses.find(peer.id);
    return found == peer_addresses.end() ? peer.peer_address : found->second;
  }
};

// They run on transport threads.
struct TransportHandlers {
  // Keep `credit` until the message is handled: a connection stops reading while too much is unhandled.
  std::function<void(ReplicaId sender, Channel channel, SharedBytes message, std::shared_ptr<void> credit)>
      handle_message;
  // The peer's control connection to this replica closed, or another that has carried its control messages.
  std::function<void(ReplicaId peer)> handle_disconnect;
  // Optional. The holder of `public_key` has connected, and its hello was refused.
  std::function<void(const PublicKey& public_key)> handle_refused_key;
  // Optional. The bulk channel to `peer` has opened, and its latest configuration is `number`.
  std::function<void(ReplicaId peer, uint64_t number)> handle_peer_configuration;
  // Optional. The only message of a connection whose key is not in the configuration, but claims a later one.
  std::function<void(SharedBytes message)> handle_unauthenticated_message;
};

struct TransportCounters {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> dropped_message_count = 0;
  std::atomic<uint64_t> lost_connection_count = 0;
  std::atomic<uint64_t> refused_connection_count = 0;
  // See Environment::get_connection_generation. The alignment separates them from the busy counters.
  alignas(64) std::array<std::atomic<uint64_t>, max_replica_count> connection_generations{};
};

// Authenticated messages between replicas. Each replica opens one TLS connection per peer and channel,
// and sends only while that is open (see PeerLink). Messages are lost when a connection closes or its queue
// is full. Thread-safe.
class PeerTransport {
 public:
  // Listens at once, and accepts peers from the first apply_configuration on.
  PeerTransport(TransportOptions options, ReplicaId id, const SigningKey& key, TransportHandlers handlers);
  ~PeerTransport();

  // Connects to the replicas of `configuration`, unless this one is not among them, and disconnects every
  // other.
  void apply_configuration(const std::shared_ptr<const Configuration>& configuration);
  // See Environment::connect_removed_replicas. Requires apply_configuration.
  void connect_removed_replicas(const std::vector<ReplicaRecord>& replicas);
  void send_removal_notice(const PublicKey& replica_key, const Bytes& head, SharedBytes tail);
  // The small `earlier_messages` precede it in the same write. See Environment::send_message for `version`.
  void send_message(ReplicaId peer, Channel channel, const Bytes& head, SharedBytes tail,
                    std::span<const Bytes> earlier_messages = {},
                    FormatVersion version = min_peer_protocol_version);

  // The peers to which every channel is open.
  ReplicaSet get_connected_peers() const;
  // See Environment::get_announced_version.
  FormatVersion get_announced_version(ReplicaId replica) const;
  PartialMessage get_partial_message(ReplicaId peer, Channel channel) const;
  const TransportCounters& get_counters() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
