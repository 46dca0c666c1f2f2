#pragma once

#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/peer_endpoints.h"
#include "transport/peer_inbox.h"

namespace lemark {

// The outgoing connection to one peer on one channel, which it reopens until stop_link. A message waits
// for at most one connection attempt. Thread-safe.
//
// TCP acknowledges every second message of a one-way connection with a packet of its own. So while both
// replicas have a connection to each other, both send on that of the lower ID (journal/packet-rate.md).
class PeerLink : public std::enable_shared_from_this<PeerLink> {
 public:
  struct Target {
    ReplicaId peer = 0;
    Channel channel = Channel::control;
    std::string address;
    PublicKey public_key{};

    bool operator==(const Target&) const = default;
  };

  // All are optional.
  struct Hooks {
    // Runs when a connection has opened.
    std::function<void(const Hello& hello, ByteView encoded)> handle_hello;
    // Gets the peer's messages. Without it, the peer may send only keepalives.
    PeerInbox* inbox = nullptr;
    // Returns the peer's connection to this replica, if messages should go there, or null.
    std::function<std::shared_ptr<Connection>()> find_reverse_connection;
  };

  // `configuration` holds the peer. `tls_context` and `counters` must outlive the io_context's handlers.
  PeerLink(asio::io_context& context, asio::ssl::context& tls_context, Connection::Options options,
           std::shared_ptr<const Configuration> configuration, Target target, TransportCounters& counters,
           Hooks hooks);

  void start_link();
  void stop_link();
  // See Connection::send_message.
  void send_message(Bytes prefix, SharedBytes tail, FormatVersion version);
  const Target& get_target() const { return target_; }
  bool is_connected() const { return get_established_connection() != nullptr; }

 private:
  // A direct send costs the caller one system call. Denser frames go to the I/O thread, which coalesces them.
  static constexpr auto min_direct_frame_interval = std::chrono::microseconds(500);

  std::shared_ptr<Connection> get_established_connection() const;
  // Returns null if the next message belongs on `connection`, the link's own.
  std::shared_ptr<Connection> select_reverse_connection(Connection& connection);
  void set_established_connection(std::shared_ptr<Connection> connection);
  void schedule_connection(Duration delay);
  void start_connection();
  size_t accept_hello(const PublicKey& peer_key, ByteView encoded);
  void handle_close(const Connection& connection, const std::string& reason);

  asio::io_context& context_;
  asio::ssl::context& tls_context_;
  const Connection::Options options_;
  const std::shared_ptr<const Configuration> configuration_;
  const Target target_;
  TransportCounters& counters_;
  const Hooks hooks_;
  const std::shared_ptr<std::atomic<size_t>> posted_message_count_ = std::make_shared<std::atomic<size_t>>(0);
  std::atomic<bool> is_reversed_ = false;  // Whether the last message took the peer's connection.
  std::atomic<std::chrono::steady_clock::time_point> last_send_time_{};
  mutable std::mutex mutex_;
  std::shared_ptr<Connection> established_connection_;

  // Only the io_context's thread uses these.
  PeerEndpoints endpoints_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<Connection> connection_;
  std::optional<PeerInbox::Input> input_;  // Of connection_, once it is established.
  std::set<std::string> logged_close_reasons_;
  std::chrono::steady_clock::time_point last_close_time_;
};

}  // namespace lemark
