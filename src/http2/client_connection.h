#pragma once

#include "http2/address.h"
#include "http2/connection.h"
#include "http2/tls_context.h"

namespace lemark::http2 {

struct ClientOptions {
  std::string address;     // host:port. Each address of a name is tried in turn.
  PublicKey server_key{};  // The handshake fails unless this key issued the server's certificate.
  TlsContext tls_context;  // From create_client_context.
  // Of the TCP connection to one address.
  Clock::duration connect_timeout = std::chrono::seconds(3);
  // It must outlast the handshakes of thousands of simultaneous clients, or all of them time out and repeat.
  Clock::duration handshake_timeout = std::chrono::seconds(20);
  Clock::duration keepalive_interval = std::chrono::seconds(5);
  // If set, it runs the cryptography of the handshake, which takes milliseconds. It outlives the connection's
  // loop.
  EventLoop* handshake_loop = nullptr;
};

// One attempt to connect, and the resulting connection. The loop keeps it alive until it is closed. To
// reconnect, open a new one once is_closed is true. Methods run on the loop's thread.
class ClientConnection final : public Connection {
 public:
  static std::shared_ptr<ClientConnection> open_connection(EventLoop& loop, ClientOptions options);
  // Only for open_connection.
  ClientConnection(EventLoop& loop, ClientOptions options);

  // `stream` may send at once. Its output waits for the handshake. It gets handle_close even if the
  // connection is already closed.
  void start_call(const CallHeaders& headers, const std::shared_ptr<Stream>& stream) {
    submit_call(headers, stream);
  }
  // `request` is a protobuf message. The result serves to cancel the call.
  std::shared_ptr<Stream> start_unary_call(const CallHeaders& headers, const auto& request,
                                           UnaryStream::Callback callback) {
    auto stream = std::make_shared<UnaryStream>(std::move(callback));
    start_call(headers, stream);
    stream->send_proto(request);
    stream->finish_output();
    return stream;
  }

 private:
  void handle_events(uint32_t events) override;
  void resolve_name();
  void handle_addresses(Result<std::vector<IpAddress>> result);
  void connect_next_address(std::string failure);

  ClientOptions options_;
  std::vector<IpAddress> addresses_;  // Not yet tried.
  bool is_connecting_ = false;
};

}  // namespace lemark::http2
