#pragma once

// Confines the adversary to the cluster that its test started. It only parses addresses: it opens no socket
// and asks no resolver, so a host name is never allowed.

#include <set>

#include "startup/server_config.h"
#include "transport/asio.h"

namespace lemark::adversary {

// Returns nothing unless the host of `address` is an IP address.
std::optional<Tcp::endpoint> parse_endpoint(const std::string& address);

class AddressPolicy {
 public:
  // Allows exactly `allowed_addresses`, or every loopback address if there are none. Throws
  // Error(invalid_argument) unless each is the IP address and port of one host.
  explicit AddressPolicy(const std::vector<std::string>& allowed_addresses);

  bool is_allowed(const std::string& address) const;

  // These throw Error(permission_denied), which names the first address that is not allowed.
  void require_allowed(const std::string& address) const;
  // Checks every address that a replica with `config` contacts or listens on.
  void require_confined_replica(const ServerConfig& config) const;

 private:
  void require_listen_address(const std::string& address) const;

  std::set<Tcp::endpoint> allowed_endpoints_;
};

}  // namespace lemark::adversary
