#pragma once

#include <mutex>

#include "transport/connection.h"
#include "transport/connection_limiter.h"
#include "transport/hello.h"
#include "transport/io_threads.h"
#include "transport/peer_inbox.h"

namespace lemark {

// Accepts the connections of peers, and keeps the newest one per peer and channel. Thread-safe.
// The arguments must outlive it, and `threads` must stop before it is destroyed.
class PeerListener {
 public:
  PeerListener(IoThreads& threads, asio::ssl::context& tls_context, const std::string& address,
               PeerInbox& inbox, TransportCounters& counters);

  // The first call starts accepting.
  void apply_configuration(std::shared_ptr<const Configuration> configuration, Connection::Options options);
  FormatVersion get_announced_version(ReplicaId peer) const { return announced_versions_.at(peer); }
  void record_announced_version(const Hello& hello) {
    announced_versions_.at(hello.sender) = hello.max_version;
  }
  // The connection that the holder of `public_key` has opened, or null unless it also reads messages there.
  std::shared_ptr<Connection> find_duplex_connection(ReplicaId peer, Channel channel,
                                                     const PublicKey& public_key);

 private:
  using ChannelKey = std::pair<ReplicaId, Channel>;
  struct Session {
    PublicKey public_key{};
    std::shared_ptr<Connection> connection;
    bool is_duplex = false;
  };

  void accept_next();
  void start_connection(Tcp::socket socket);
  ChannelKey register_session(Connection& connection, const PublicKey& peer_key, ByteView encoded_hello);
  bool accepts_unknown_peer(ByteView encoded_hello);
  // Returns false if a newer connection has replaced `connection`.
  bool remove_session(const ChannelKey& key, const Connection& connection);
  void report_refusal(const std::string& reason);

  IoThreads& threads_;
  asio::ssl::context& tls_context_;
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  PeerInbox& inbox_;
  const TransportHandlers& handlers_;
  TransportCounters& counters_;
  ConnectionLimiter handshakes_{max_replica_count * channel_count};
  ConnectionLimiter unknown_peers_{4};
  std::array<std::atomic<FormatVersion>, max_replica_count> announced_versions_{};

  std::mutex mutex_;
  std::shared_ptr<const Configuration> configuration_;
  Connection::Options options_;
  std::map<ChannelKey, Session> sessions_;
  std::chrono::steady_clock::time_point next_refusal_log_time_;
};

}  // namespace lemark
