#include "client/send_scheduler.h"

#include <utility>

namespace lemark {

void SendScheduler::add_task(Executor& executor, Task task) {
  thread_local SendScheduler scheduler;
  executor.add_work_count(1);
  scheduler.tasks_.emplace_back(&executor, std::move(task));
  if (std::exchange(scheduler.is_scheduled_, true)) return;
  executor.get_loop().defer_task([&loop = executor.get_loop()] { scheduler.run_tasks(loop); });
}

void SendScheduler::run_tasks(http2::EventLoop& loop) {
  TimePoint now = Clock::now();
  for (const TimePoint end_time = now + max_iteration_duration; !tasks_.empty() && now < end_time;
       now = Clock::now()) {
    auto [executor, task] = std::move(tasks_.front());
    tasks_.pop_front();
    std::exchange(task, nullptr)(now + time_slice);
    executor->add_work_count(-1);
  }
  is_scheduled_ = !tasks_.empty();
  // The timer is due only in the next iteration, so the loop polls the sockets first.
  if (is_scheduled_) loop.schedule_task(now, [this, &loop] { run_tasks(loop); });
}

}  // namespace lemark
