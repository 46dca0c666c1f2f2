#include "http2/client_connection.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <map>
#include <mutex>

namespace lemark::http2 {
namespace {

constexpr Duration cached_name_timeout = std::chrono::milliseconds(250);

// The last successful resolution of each name. Thread-safe.
class AddressCache {
 public:
  std::vector<IpAddress> get_addresses(const std::string& name) {
    const std::lock_guard lock(mutex_);
    return addresses_[name];
  }
  void store_addresses(const std::string& name, std::vector<IpAddress> addresses) {
    const std::lock_guard lock(mutex_);
    addresses_[name] = std::move(addresses);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::vector<IpAddress>> addresses_;
};

}  // namespace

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
  handshake_loop_ = options_.handshake_loop;
  tls_.set_application_data(&options_.server_key);
}

// getaddrinfo cannot be cancelled, so its thread may outlive the connection and the loop. If it fails or is
// slow, the name's last result is used; TLS authenticates the server at any address.
void ClientConnection::resolve_name() {
  static const auto cache = std::make_shared<AddressCache>();
  const auto handle_first_result =
      [this, has_result = std::make_shared<bool>(false)](Result<std::vector<IpAddress>> result) {
        if (std::exchange(*has_result, true)) return;
        const std::vector<IpAddress> cached_addresses = cache->get_addresses(options_.address);
        if (std::holds_alternative<Error>(result) && !cached_addresses.empty()) result = cached_addresses;
        handle_addresses(std::move(result));
      };
  const bool is_cached = !cache->get_addresses(options_.address).empty();
  set_timer(is_cached ? cached_name_timeout : options_.handshake_timeout, [this, handle_first_result] {
    handle_first_result(Error(ErrorCode::unavailable, "timed out resolving " + options_.address));
  });
  std::thread([this, handle_first_result, weak_self = weak_from_this(), address = options_.address,
               shared_cache = cache, post_task = loop_->create_task_poster()] {
    const auto result = capture_error([&] { return resolve_address(address, /*may_block=*/true); });
    if (const auto* addresses = std::get_if<0>(&result)) shared_cache->store_addresses(address, *addresses);
    post_task([this, handle_first_result, weak_self, result] {
      if (const auto self = weak_self.lock(); self && !is_closed()) handle_first_result(result);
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
