#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>

#include "common/types.h"

namespace lemark::simulation {

// The processor time of a host's operations. With costs, work queues up when it arrives too fast.
struct OperationCosts {
  Duration call{};             // A client's request or a peer's message, on the replica thread.
  Duration signature_check{};  // In a job of the pool.
  Duration history_job{};
  // On the RPC thread, for SimulatedHost::post_submission: every request, and in addition an admitted one.
  Duration request_read{};
  Duration request_check{};
};

// Serves operations one at a time, in the order of their arrival.
class SimulatedProcessor {
 public:
  // Returns how long after `now` the operation ends.
  Duration add_operation(Duration now, Duration cost) {
    idle_time_ = std::max(idle_time_, now) + cost;
    return idle_time_ - now;
  }

 private:
  Duration idle_time_{};
};

// Serves operations one at a time from two queues, which take turns.
class AlternatingProcessor {
 public:
  using Callback = std::function<void()>;
  using Scheduler = std::function<void(Duration delay, Callback)>;

  explicit AlternatingProcessor(Scheduler schedule_callback)
      : schedule_callback_(std::move(schedule_callback)) {}

  // `callback` may be empty.
  void add_operation(bool is_second_queue, Duration cost, Callback callback) {
    queues_.at(is_second_queue ? 1 : 0).emplace_back(cost, std::move(callback));
    if (!is_busy_) start_operation();
  }

 private:
  void start_operation() {
    if (!queues_.at(1 - queue_index_).empty()) queue_index_ = 1 - queue_index_;
    auto& queue = queues_.at(queue_index_);
    is_busy_ = !queue.empty();
    if (!is_busy_) return;
    schedule_callback_(queue.front().first, [this, callback = std::move(queue.front().second)] {
      start_operation();
      if (callback) callback();
    });
    queue.pop_front();
  }

  Scheduler schedule_callback_;
  std::array<std::deque<std::pair<Duration, Callback>>, 2> queues_;
  size_t queue_index_ = 0;
  bool is_busy_ = false;
};

// The signatures that this thread has verified.
inline thread_local int64_t signature_check_count = 0;

}  // namespace lemark::simulation
