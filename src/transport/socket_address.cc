#include "transport/socket_address.h"

#include <charconv>
#include <fstream>
#include <random>

#include "common/error.h"
#include "transport/asio.h"

namespace lemark {
namespace {

// Leaves a connection of `port` in TIME_WAIT. For a minute, that fails this function in every process, while
// a server, which sets SO_REUSEADDR, can bind the port.
bool try_reserve_port(asio::io_context& context, uint16_t port) {
  const Tcp::endpoint endpoint(asio::ip::address_v4::loopback(), port);
  Tcp::acceptor acceptor(context, Tcp::v4());
  SocketError error;
  acceptor.bind(endpoint, error);
  if (error) return false;
  acceptor.set_option(Tcp::acceptor::reuse_address(true));
  acceptor.listen();
  Tcp::socket client(context);
  client.connect(endpoint);
  acceptor.accept().close();
  return true;
}

constexpr uint16_t min_drawn_port = 10'000;

// An outgoing connection could take an ephemeral port while its replica is stopped, so the ports stay below
// the host's ephemeral range if that leaves enough of them.
uint16_t get_max_drawn_port() {
  uint16_t first_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  return first_ephemeral_port >= min_drawn_port + 1'000 ? first_ephemeral_port - 1 : 32'767;
}

}  // namespace

SocketAddress parse_socket_address(std::string_view text) {
  const size_t separator_index = text.rfind(':');
  std::string_view host = text.substr(0, separator_index);
  const std::string_view port_text = text.substr(separator_index + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (separator_index == std::string_view::npos || host.empty() || error != std::errc() ||
      end != port_text.end() || port == 0) {
    throw_error(ErrorCode::invalid_argument, "address '{}' is not host:port with a port from 1 to 65535",
                text);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), port};
}

std::vector<uint16_t> find_free_ports(size_t port_count, std::set<uint16_t> excluded_ports) {
  constexpr size_t max_attempt_count = 10'000;
  std::random_device random_device;
  std::uniform_int_distribution<uint16_t> draw_port(min_drawn_port, get_max_drawn_port());
  asio::io_context context;
  std::vector<uint16_t> ports;
  for (size_t attempt = 0; attempt < max_attempt_count && ports.size() < port_count; ++attempt) {
    const uint16_t port = draw_port(random_device);
    if (excluded_ports.insert(port).second && try_reserve_port(context, port)) ports.push_back(port);
  }
  if (ports.size() < port_count) {
    throw_error(ErrorCode::unavailable, "found {} free ports, expected {}", ports.size(), port_count);
  }
  return ports;
}

}  // namespace lemark
