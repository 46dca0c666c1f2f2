#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "client/backoff.h"
#include "http2/event_loop.h"

namespace lemark {

// One client's access to an event loop. It counts the client's unfinished work, which may therefore
// refer to the client by pointer. Methods run on the loop's thread, unless they are marked otherwise.
class Executor {
 public:
  using Task = http2::Task;
  using Timer = std::list<std::pair<http2::EventLoop::TimerId, Task>>::iterator;

  explicit Executor(http2::EventLoop& loop) : loop_(loop) {}

  http2::EventLoop& get_loop() { return loop_; }
  // Thread-safe. Tasks run in order.
  void post_task(Task task);
  Timer schedule_task(TimePoint time, Task task);
  // Requires that the task of `timer` has not started.
  void cancel_task(Timer timer);
  // Makes every scheduled task due.
  void expire_timers();

  // Thread-safe. For work that is not a task. The client may be destroyed as soon as the count is 0.
  void add_work_count(int difference);
  // Not on the loop's thread.
  void wait_until_idle();

 private:
  void start_timer(Timer timer, TimePoint time);

  http2::EventLoop& loop_;
  std::list<std::pair<http2::EventLoop::TimerId, Task>> timers_;
  std::mutex mutex_;
  std::condition_variable idle_condition_;
  int64_t work_count_ = 0;
};

}  // namespace lemark
