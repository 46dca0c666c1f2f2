#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace lemark::http2 {

// Bounds a set of sockets. Beyond the bound it shuts down the oldest socket of the largest group, so idle
// connections never lock out a new one. Thread-safe.
class SocketTable {
 public:
  using Key = std::pair<std::string, uint64_t>;

  explicit SocketTable(size_t max_socket_count) : max_socket_count_(max_socket_count) {}

  Key add_socket(const std::string& group_name, size_t max_group_size, int descriptor);
  // Must precede the closing of the socket. Has no effect on one that is already removed.
  void remove_socket(const Key& key);

 private:
  const size_t max_socket_count_;
  std::mutex mutex_;
  std::map<std::string, std::map<uint64_t, int>> groups_;
  size_t socket_count_ = 0;
  uint64_t last_number_ = 0;
};

}  // namespace lemark::http2
