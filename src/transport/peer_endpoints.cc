#include "transport/peer_endpoints.h"

#include "common/named_thread.h"

namespace lemark {
namespace {

constexpr auto min_lookup_interval = std::chrono::milliseconds(500);

// getaddrinfo cannot be cancelled, so its thread is detached and shares only the future's state.
std::future<Tcp::resolver::results_type> start_lookup(const SocketAddress& address) {
  std::packaged_task<Tcp::resolver::results_type()> task([address] { return resolve_address(address); });
  auto future = task.get_future();
  start_named_thread("resolver", ThreadClass::relay, std::move(task)).detach();
  return future;
}

}  // namespace

PeerEndpoints::PeerEndpoints(SocketAddress address) : address_(std::move(address)) {
  SocketError error;
  const asio::ip::address ip_address = asio::ip::make_address(address_.host, error);
  if (error) return;
  resolved_endpoints_.emplace_back(ip_address, address_.port);
  next_lookup_time_ = std::chrono::steady_clock::time_point::max();
}

void PeerEndpoints::refresh_endpoints() {
  const auto now = std::chrono::steady_clock::now();
  try {
    if (lookup_.valid() && lookup_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      const Tcp::resolver::results_type results = lookup_.get();
      resolved_endpoints_.assign(results.begin(), results.end());
    } else if (!lookup_.valid() && now >= next_lookup_time_) {
      next_lookup_time_ = now + min_lookup_interval;
      lookup_ = start_lookup(address_);
    }
  } catch (const std::runtime_error& error) {
    lookup_status_ = error.what();
  }
}

std::optional<Tcp::endpoint> PeerEndpoints::select_next_endpoint() {
  refresh_endpoints();
  std::vector<Tcp::endpoint> candidates = resolved_endpoints_;
  if (confirmed_endpoint_) candidates.insert(candidates.begin(), *confirmed_endpoint_);
  if (candidates.empty()) return std::nullopt;
  // A set, unlike an index, skips nothing when the name server rotates its answer.
  for (const Tcp::endpoint& endpoint : candidates) {
    if (tried_endpoints_.insert(endpoint).second) return selected_endpoint_ = endpoint;
  }
  tried_endpoints_ = {candidates.front()};
  return selected_endpoint_ = candidates.front();
}

void PeerEndpoints::confirm_endpoint() {
  confirmed_endpoint_ = selected_endpoint_;
  tried_endpoints_.clear();
}

}  // namespace lemark
