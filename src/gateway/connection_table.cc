#include "gateway/connection_table.h"

#include <unistd.h>

#include <algorithm>

namespace lemark {

ConnectionTable::ConnectionTable() {
  const auto descriptor_limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  max_anonymous_count_ = std::min(max_anonymous_count_, descriptor_limit / 4);
  max_authenticated_count_ = std::min(max_authenticated_count_, descriptor_limit / 2);
}

ConnectionTable::ConnectionId ConnectionTable::add_connection(const Address& peer,
                                                              std::function<void()> close_connection) {
  const std::lock_guard lock(mutex_);
  if (anonymous_count_ >= max_anonymous_count_) {
    // The oldest of the address with the most, so that a flood from one host displaces no other host.
    const auto& [address, connections] = *std::ranges::max_element(
        anonymous_connections_, {}, [](const auto& entry) { return entry.second.size(); });
    connections.begin()->second();
    erase_anonymous_connection({address, connections.begin()->first});
  }
  anonymous_connections_[peer].emplace(++next_number_, std::move(close_connection));
  ++anonymous_count_;
  return {peer, next_number_};
}

bool ConnectionTable::authenticate_connection(const ConnectionId& id, bool may_submit) {
  const std::lock_guard lock(mutex_);
  const size_t reserved_count = may_submit ? 0 : max_authenticated_count_ / 8;
  if (authenticated_connections_.size() + reserved_count >= max_authenticated_count_) return false;
  erase_anonymous_connection(id);
  authenticated_connections_.insert(id);
  return true;
}

void ConnectionTable::remove_connection(const ConnectionId& id) {
  const std::lock_guard lock(mutex_);
  erase_anonymous_connection(id);
  authenticated_connections_.erase(id);
}

void ConnectionTable::erase_anonymous_connection(const ConnectionId& id) {
  const auto entry = anonymous_connections_.find(id.first);
  if (entry == anonymous_connections_.end()) return;
  anonymous_count_ -= entry->second.erase(id.second);
  if (entry->second.empty()) anonymous_connections_.erase(entry);
}

}  // namespace lemark
