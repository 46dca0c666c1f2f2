#include "transport/connection_limiter.h"

namespace lemark {

ConnectionLimiter::Key ConnectionLimiter::create_key(const Tcp::socket& socket) {
  SocketError ignored_error;
  return {socket.remote_endpoint(ignored_error).address(), next_number_++};
}

void ConnectionLimiter::add_connection(const Key& key, std::function<void()> close_connection) {
  std::unique_lock lock(mutex_);
  close_functions_.emplace(key, std::move(close_connection));
  if (close_functions_.size() <= max_connection_count_) return;
  const auto victim = close_functions_.extract(select_victim());
  lock.unlock();
  victim.mapped()();
}

void ConnectionLimiter::remove_connection(const Key& key) {
  const std::scoped_lock lock(mutex_);
  close_functions_.erase(key);
}

ConnectionLimiter::Key ConnectionLimiter::select_victim() const {
  Key victim;
  ptrdiff_t max_count = 0;
  for (auto oldest = close_functions_.begin(); oldest != close_functions_.end();) {
    const auto& [address, number] = oldest->first;
    const auto next_address = close_functions_.upper_bound({address, UINT64_MAX});
    const ptrdiff_t count = std::distance(oldest, next_address);
    if (count > max_count || (count == max_count && number < victim.second)) {
      victim = oldest->first;
      max_count = count;
    }
    oldest = next_address;
  }
  return victim;
}

}  // namespace lemark
