#pragma once

#include <future>
#include <optional>
#include <set>

#include "transport/asio.h"
#include "transport/socket_address.h"

namespace lemark {

// Chooses the IP address for each attempt to connect to one peer. No method waits for a name server: each
// lookup has its own thread, and a failed one leaves the earlier addresses in use. Not thread-safe.
class PeerEndpoints {
 public:
  explicit PeerEndpoints(SocketAddress address);

  // Returns the endpoint that worked last, then each other one of the name, and so on in a cycle.
  // Returns nothing until the name has resolved.
  std::optional<Tcp::endpoint> select_next_endpoint();
  // Records that the peer has authenticated itself at the endpoint that was selected last.
  void confirm_endpoint();
  // Why there is no endpoint.
  const std::string& get_lookup_status() const { return lookup_status_; }

 private:
  void refresh_endpoints();

  const SocketAddress address_;
  std::future<Tcp::resolver::results_type> lookup_;
  std::chrono::steady_clock::time_point next_lookup_time_;
  std::string lookup_status_ = "resolving its name";
  std::vector<Tcp::endpoint> resolved_endpoints_;
  std::set<Tcp::endpoint> tried_endpoints_;
  std::optional<Tcp::endpoint> selected_endpoint_;
  std::optional<Tcp::endpoint> confirmed_endpoint_;
};

}  // namespace lemark
