#include "server/send_queue.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

// Keeps a write far below the limit on a connection's unsent bytes, beyond which all of it would be dropped.
constexpr size_t max_merged_message_count = 64;

}  // namespace

void SendQueue::send_messages(PeerWrite write, bool has_backlog) {
  std::unique_lock lock(mutex_);
  if (!has_backlog && !is_thread_active_) {
    lock.unlock();
    return perform_write_(write);
  }
  if (!try_merge_write(write)) writes_.push_back(std::move(write));
  if (std::exchange(is_thread_active_, true)) return;
  lock.unlock();
  thread_.submit_task([this] { perform_queued_writes(); });
}

bool SendQueue::try_merge_write(PeerWrite& write) {
  if (write.channel != Channel::control) return false;
  const auto queued = std::find_if(writes_.rbegin(), writes_.rend(), [&](const PeerWrite& other) {
    return other.peer == write.peer && other.channel == write.channel;
  });
  if (queued == writes_.rend() || !queued->tail.empty() || queued->version != write.version ||
      queued->connection_generation != write.connection_generation ||
      queued->earlier_messages.size() >= max_merged_message_count) {
    return false;
  }
  queued->earlier_messages.push_back(std::exchange(queued->head, std::move(write.head)));
  for (Bytes& message : write.earlier_messages) queued->earlier_messages.push_back(std::move(message));
  queued->tail = std::move(write.tail);
  return true;
}

void SendQueue::perform_queued_writes() {
  std::unique_lock lock(mutex_);
  while (!writes_.empty()) {
    const PeerWrite write = std::move(writes_.front());
    writes_.pop_front();
    lock.unlock();
    perform_write_(write);
    lock.lock();
  }
  is_thread_active_ = false;
}

}  // namespace lemark
