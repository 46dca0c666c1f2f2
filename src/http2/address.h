#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

namespace lemark::http2 {

struct IpAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  // Without the port.
  std::string format_host();
  // Returns a non-blocking TCP socket of the address's family, or -1.
  int create_socket() const {
    return socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  }
};

// Resolves "host:port" or "[IPv6 address]:port". Throws Error(unavailable) if it has no address. Only with
// `may_block` can the host be a name.
std::vector<IpAddress> resolve_address(const std::string& address, bool may_block);

}  // namespace lemark::http2
