#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>

namespace lemark {

// Runs actions in the order in which their slots were reserved, whichever lookup ends first. Thread-safe.
class SendOrder {
 public:
  using Action = std::function<void()>;
  using Slot = Action*;

  bool is_empty() const { return slot_count_ == 0; }

  Slot reserve_slot() {
    const std::lock_guard lock(mutex_);
    ++slot_count_;
    return &actions_.emplace_back();
  }

  // Runs the actions that no unfilled slot precedes. An action may call any method, and must not throw.
  void fill_slot(Slot slot, Action action) {
    std::unique_lock lock(mutex_);
    *slot = std::move(action);
    if (std::exchange(is_running_actions_, true)) return;
    while (!actions_.empty() && actions_.front()) {
      const Action next_action = std::move(actions_.front());
      actions_.pop_front();
      lock.unlock();
      next_action();
      lock.lock();
      --slot_count_;
    }
    is_running_actions_ = false;
  }

 private:
  std::mutex mutex_;
  std::deque<Action> actions_;
  bool is_running_actions_ = false;
  std::atomic<size_t> slot_count_ = 0;  // Includes the slot whose action is running.
};

}  // namespace lemark
