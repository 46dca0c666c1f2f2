#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace lemark {

struct SocketAddress {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port". Throws Error(invalid_argument).
SocketAddress parse_socket_address(std::string_view text);

// Returns distinct random loopback ports that are free now, below the kernel's ephemeral range.
// No other call, in any process, returns them during the next minute.
std::vector<uint16_t> find_free_ports(size_t port_count, std::set<uint16_t> excluded_ports = {});

}  // namespace lemark
