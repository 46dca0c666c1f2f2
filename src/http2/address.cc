#include "http2/address.h"

#include <netdb.h>

#include <array>
#include <cstring>

#include "common/error.h"

namespace lemark::http2 {

std::string IpAddress::format_host() {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get_pointer(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

std::vector<IpAddress> resolve_address(const std::string& address, bool may_block) {
  const size_t separator_index = address.rfind(':');
  std::string host = address.substr(0, separator_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (may_block ? 0 : AI_NUMERICHOST),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int result = getaddrinfo(host.c_str(), address.substr(separator_index + 1).c_str(), &hints, &entries);
  if (result != 0)
    throw_error(ErrorCode::unavailable, "cannot resolve {}: {}", address, gai_strerror(result));
  std::vector<IpAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

}  // namespace lemark::http2
