#pragma once

#include <deque>

#include "http2/connection.h"
#include "http2/socket_table.h"
#include "http2/tls_context.h"

namespace lemark::http2 {

struct IncomingCall {
  const CallHeaders& headers;
  // The key whose possession the client proved in the handshake. Empty if it is not an Ed25519 key.
  const std::optional<PublicKey>& client_key;
  EventLoop& loop;
  size_t loop_index = 0;
};

// Both functions must be thread-safe.
struct ServerOptions {
  std::string listen_address;  // host:port. Port 0 selects a free one.
  size_t thread_count = 1;
  Clock::duration max_poll_interval{};  // As in EventLoop.
  // Returns the quota of the party that has `key`, or null. All unknown keys share one small quota.
  std::function<std::shared_ptr<Quota>(const PublicKey& key)> find_quota;
  // Runs before any message of the call is read. Returns null if there is no such method. An Error refuses
  // the call. The stream can send from handle_start on.
  std::function<std::shared_ptr<Stream>(const IncomingCall& call)> accept_call;
};

// Serves the gRPC wire protocol over mutual TLS. Handshakes run on threads of their own, and those of a storm
// at a low priority, so they delay no established connection. Incomplete handshakes may use a quarter of the
// process's file descriptors, and established connections half.
class Server {
 public:
  // Listens at once. Throws Error(io_failure) if it cannot.
  Server(ServerOptions options, const TlsIdentity& identity);
  // Closes every connection and stream.
  ~Server();

  // New connections use `identity`. Open connections are unaffected. Thread-safe.
  void replace_identity(const TlsIdentity& identity);
  uint16_t get_port() const { return port_; }

 private:
  class Listener;
  class ServerConnection;

  TlsContext get_tls_context();

  const ServerOptions options_;
  const std::shared_ptr<Quota> unknown_key_quota_;
  std::mutex mutex_;
  TlsContext tls_context_;
  SocketTable handshaking_sockets_;  // By IP address.
  SocketTable established_sockets_;  // By quota.
  std::atomic<size_t> established_count_ = 0;
  uint16_t port_ = 0;
  std::deque<EventLoop> loops_;
  std::deque<EventLoop> background_handshake_loops_;
  std::deque<EventLoop> handshake_loops_;
};

}  // namespace lemark::http2
