#pragma once

#include <deque>

#include "client/executor.h"

namespace lemark {

// Shares one thread among its clients' backlogs, in round-robin order. An iteration of the loop signs and
// sends for about max_iteration_duration, whatever the number of clients and the size of their backlogs. It
// then reads all input, so responses, reads and timers never wait behind a backlog. Not thread-safe.
class SendScheduler {
 public:
  static constexpr Duration max_iteration_duration = std::chrono::milliseconds(2);
  // About 16 signatures, which share a packet.
  static constexpr Duration time_slice = std::chrono::microseconds(400);

  // It stops its work at `end_time`, and adds itself again if any is left.
  using Task = std::function<void(TimePoint end_time)>;

  // Runs on the thread of `executor`. Without a backlog, `task` runs at the end of the current iteration.
  static void add_task(Executor& executor, Task task);

 private:
  void run_tasks(http2::EventLoop& loop);

  std::deque<std::pair<Executor*, Task>> tasks_;
  bool is_scheduled_ = false;
};

}  // namespace lemark
