#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "transport/asio.h"

namespace lemark {

// Bounds a server's unauthenticated connections. Beyond the bound, it closes the oldest connection of the IP
// address that has the most, so idle connections never lock out a new one. Thread-safe.
class ConnectionLimiter {
 public:
  // The remote address, and a number that increases with each connection.
  using Key = std::pair<asio::ip::address, uint64_t>;

  explicit ConnectionLimiter(size_t max_connection_count) : max_connection_count_(max_connection_count) {}

  Key create_key(const Tcp::socket& socket);
  // May call the `close_connection` of an earlier connection, which it has then removed.
  void add_connection(const Key& key, std::function<void()> close_connection);
  // Has no effect on a connection that is already removed.
  void remove_connection(const Key& key);

 private:
  Key select_victim() const;

  const size_t max_connection_count_;
  std::atomic<uint64_t> next_number_ = 0;
  std::mutex mutex_;
  std::map<Key, std::function<void()>> close_functions_;
};

}  // namespace lemark
