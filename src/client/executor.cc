#include "client/executor.h"

#include <utility>

namespace lemark {

void Executor::post_task(Task task) {
  add_work_count(1);
  loop_.post_task([this, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();  // Destroys the captures before the count drops.
    add_work_count(-1);
  });
}

Executor::Timer Executor::schedule_task(TimePoint time, Task task) {
  add_work_count(1);
  const auto timer = timers_.emplace(timers_.end(), http2::EventLoop::TimerId(), std::move(task));
  start_timer(timer, time);
  return timer;
}

void Executor::start_timer(Timer timer, TimePoint time) {
  timer->first = loop_.schedule_task(time, [this, timer] {
    Task task = std::move(timer->second);
    timers_.erase(timer);
    std::exchange(task, nullptr)();
    add_work_count(-1);
  });
}

void Executor::cancel_task(Timer timer) {
  loop_.cancel_task(timer->first);
  timers_.erase(timer);
  add_work_count(-1);
}

void Executor::expire_timers() {
  for (auto timer = timers_.begin(); timer != timers_.end(); ++timer) {
    loop_.cancel_task(timer->first);
    start_timer(timer, {});
  }
}

void Executor::wait_until_idle() {
  std::unique_lock lock(mutex_);
  idle_condition_.wait(lock, [this] { return work_count_ == 0; });
}

void Executor::add_work_count(int difference) {
  const std::lock_guard lock(mutex_);
  work_count_ += difference;
  if (work_count_ == 0) idle_condition_.notify_all();
}

}  // namespace lemark
