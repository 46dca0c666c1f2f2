#include "address_policy.h"

#include "common/error.h"
#include "transport/socket_address.h"

namespace lemark::adversary {
namespace {

bool is_single_host(const asio::ip::address& address) {
  return !address.is_unspecified() && !address.is_multicast() && address != asio::ip::address_v4::broadcast();
}

}  // namespace

std::optional<Tcp::endpoint> parse_endpoint(const std::string& address) {
  const SocketAddress parsed = parse_socket_address(address);
  SocketError error;
  const asio::ip::address ip_address = asio::ip::make_address(parsed.host, error);
  if (error) return std::nullopt;
  return Tcp::endpoint(ip_address, parsed.port);
}

AddressPolicy::AddressPolicy(const std::vector<std::string>& allowed_addresses) {
  for (const std::string& address : allowed_addresses) {
    const std::optional<Tcp::endpoint> endpoint = parse_endpoint(address);
    if (!endpoint || !is_single_host(endpoint->address())) {
      throw_error(
          ErrorCode::invalid_argument,
          "--allow-address {} is not the IP address and port of one host; names, wildcards and ranges "
          "are refused",
          address);
    }
    allowed_endpoints_.insert(*endpoint);
  }
}

bool AddressPolicy::is_allowed(const std::string& address) const {
  const std::optional<Tcp::endpoint> endpoint = parse_endpoint(address);
  if (!endpoint) return false;
  return allowed_endpoints_.empty() ? endpoint->address().is_loopback()
                                    : allowed_endpoints_.contains(*endpoint);
}

void AddressPolicy::require_allowed(const std::string& address) const {
  if (is_allowed(address)) return;
  throw_error(ErrorCode::permission_denied, "{} is not {}, so it is outside the test cluster", address,
              allowed_endpoints_.empty() ? "a loopback address" : "in --allow-address");
}

// Listening contacts nobody, so with a list of addresses any local interface will do.
void AddressPolicy::require_listen_address(const std::string& address) const {
  if (allowed_endpoints_.empty()) return require_allowed(address);
  if (parse_endpoint(address)) return;
  throw_error(ErrorCode::permission_denied, "the listen address {} is not an IP address and port", address);
}

void AddressPolicy::require_confined_replica(const ServerConfig& config) const {
  const TransportOptions& transport = config.transport;
  for (const ReplicaRecord& peer : config.replica.configuration_history->get_latest().replicas) {
    if (peer.id != config.replica.id) require_allowed(transport.get_peer_address(peer));
  }
  if (!config.validator_address.empty()) require_allowed(config.validator_address);
  for (const std::string& address :
       {transport.listen_address, config.client_listen_address, config.monitoring_listen_address}) {
    if (!address.empty()) require_listen_address(address);
  }
  for (const auto& archive : config.replica.history.archives) {
    if (archive->get_location().find("://") == std::string::npos) continue;
    throw_error(ErrorCode::permission_denied, "the archive {} is not a directory", archive->get_location());
  }
}

}  // namespace lemark::adversary
