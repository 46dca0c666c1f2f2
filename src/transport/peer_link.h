#pragma once

#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/peer_endpoints.h"
#include "transport/peer_transport.h"

namespace lemark {

// The outgoing connection to one peer on one channel, which it reopens until stop_link. A message waits
// for at most one connection attempt. Thread-safe.
class PeerLink : public std::enable_shared_from_this<PeerLink> {
 public:
  struct Target {
    ReplicaId peer = 0;
    Channel channel = Channel::control;
    std::string address;
    PublicKey public_key{};

    bool operator==(const Target&) const = default;
  };

  // Runs when a connection has opened.
  using HelloHandler = std::function<void(const Hello& hello, ByteView encoded)>;

  // `configuration` holds the peer. `tls_context` and `counters` must outlive the io_context's handlers.
  PeerLink(asio::io_context& context, asio::ssl::context& tls_context, Connection::Options options,
           std::shared_ptr<const Configuration> configuration, Target target, TransportCounters& counters,
           HelloHandler handle_hello);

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
  const HelloHandler handle_hello_;
  std::atomic<size_t> posted_message_count_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> last_send_time_{};
  mutable std::mutex mutex_;
  std::shared_ptr<Connection> established_connection_;

  // Only the io_context's thread uses these.
  PeerEndpoints endpoints_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<Connection> connection_;
  std::set<std::string> logged_close_reasons_;
  std::chrono::steady_clock::time_point last_close_time_;
};

}  // namespace lemark
