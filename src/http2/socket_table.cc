#include "http2/socket_table.h"

#include <sys/socket.h>

#include <algorithm>

namespace lemark::http2 {

SocketTable::Key SocketTable::add_socket(const std::string& group_name, size_t max_group_size,
                                         int descriptor) {
  const std::scoped_lock lock(mutex_);
  auto group = groups_.try_emplace(group_name).first;
  group->second.emplace(++last_number_, descriptor);
  const bool is_group_full = group->second.size() > max_group_size;
  if (!is_group_full && socket_count_ < max_socket_count_) {
    ++socket_count_;
    return {group_name, last_number_};
  }
  if (!is_group_full) {
    group = std::ranges::max_element(groups_, {}, [this](const auto& entry) {
      return std::pair(entry.second.size(), last_number_ - entry.second.begin()->first);
    });
  }
  shutdown(group->second.extract(group->second.begin()).mapped(), SHUT_RDWR);
  if (group->second.empty()) groups_.erase(group);
  return {group_name, last_number_};
}

void SocketTable::remove_socket(const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto group = groups_.find(key.first);
  if (group == groups_.end()) return;
  socket_count_ -= group->second.erase(key.second);
  if (group->second.empty()) groups_.erase(group);
}

}  // namespace lemark::http2
