#include "http2/client_connection.h"

#include <sys/epoll.h>
#include <unistd.h>

namespace lemark::http2 {

std::shared_ptr<ClientConnection> ClientConnection::open_connection(EventLoop& loop, ClientOptions options) {
  auto addresses = capture_error([&] { return resolve_address(options.address, /*may_block=*/false); });
  auto connection = std::make_shared<ClientConnection>(loop, std::move(options));
  if (std::holds_alternative<Error>(addresses)) {
    connection->resolve_name();
  } else {
    connection->handle_addresses(std::move(addresses));
  }
  return connection;
}

ClientConnection::ClientConnection(EventLoop& loop, ClientOptions options)
    : Connection(loop, *options.tls_context, TlsRole::client, options.keepalive_interval),
      options_(std::move(options)) {
  tls_.set_application_data(&options_.server_key);
}

// getaddrinfo cannot be cancelled, so its thread may outlive the connection and the loop.
void ClientConnection::resolve_name() {
  set_timer(options_.handshake_timeout,
            [this] { close_connection("timed out resolving " + options_.address); });
  std::thread([this, weak_self = weak_from_this(), address = options_.address,
               post_task = loop_->create_task_poster()] {
    post_task([this, weak_self,
               result = capture_error([&] { return resolve_address(address, /*may_block=*/true); })] {
      if (const auto self = weak_self.lock(); self && !is_closed()) handle_addresses(result);
    });
  }).detach();
}

void ClientConnection::handle_addresses(Result<std::vector<IpAddress>> result) {
  if (const auto* error = std::get_if<Error>(&result)) return close_connection(error->what());
  addresses_ = std::get<0>(std::move(result));
  connect_next_address("it has no address");
}

void ClientConnection::connect_next_address(std::string failure) {
  while (!addresses_.empty()) {
    IpAddress address = addresses_.front();
    addresses_.erase(addresses_.begin());
    const int descriptor = address.create_socket();
    if (descriptor >= 0 &&
        (connect(descriptor, address.get_pointer(), address.size) == 0 || errno == EINPROGRESS)) {
      is_connecting_ = true;
      replace_socket(descriptor, EPOLLOUT);
      return set_timer(options_.connect_timeout, [this] { connect_next_address("timed out"); });
    }
    failure = std::generic_category().message(errno);
    if (descriptor >= 0) close(descriptor);
  }
  close_connection(fmt::format("failed to connect to {}: {}", options_.address, failure));
}

void ClientConnection::handle_events(uint32_t events) {
  if (is_closed()) return;
  if (std::exchange(is_connecting_, false)) {
    int error_number = 0;
    socklen_t size = sizeof error_number;
    getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) return connect_next_address(std::generic_category().message(error_number));
    set_timer(options_.handshake_timeout, [this] { close_connection("the TLS handshake timed out"); });
  }
  Connection::handle_events(events);
}

}  // namespace lemark::http2
