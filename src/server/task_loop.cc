#include "server/task_loop.h"

#include <utility>

namespace lemark {
namespace {

constexpr auto min_backlog_duration = std::chrono::milliseconds(2);

}  // namespace

void TaskLoop::append_task(Task task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
}

void TaskLoop::post_task(Task task) {
  append_task(std::move(task));
  task_condition_.notify_one();
}

void TaskLoop::post_deferrable_task(Task task) {
  append_task(std::move(task));
  if (Clock::now() >= deferral_end_time_.load(std::memory_order_relaxed)) task_condition_.notify_one();
}

void TaskLoop::post_urgent_task(Task task) {
  {
    const std::scoped_lock lock(mutex_);
    urgent_tasks_.push_back(std::move(task));
    has_urgent_task_ = true;
  }
  task_condition_.notify_one();
}

void TaskLoop::stop_loop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  task_condition_.notify_one();
}

void TaskLoop::schedule_task(Clock::duration delay, Task task) {
  if (delay <= Clock::duration::zero()) return post_task(std::move(task));
  timers_.emplace(Clock::now() + delay, std::move(task));
}

void TaskLoop::defer_wakeups(Clock::duration delay, Task task) {
  const Clock::time_point end_time = Clock::now() + delay;
  deferral_end_time_.store(end_time, std::memory_order_relaxed);
  timers_.emplace(end_time, [this, task = std::move(task)]() mutable { append_task(std::move(task)); });
}

bool TaskLoop::has_backlog() const { return Clock::now() - min_backlog_duration >= busy_start_time_; }

void TaskLoop::run_loop() {
  busy_start_time_ = Clock::now();
  std::vector<Task> tasks;
  while (wait_for_tasks(tasks)) {
    run_due_timers();
    for (Task& task : tasks) {
      std::exchange(task, nullptr)();
      run_due_timers();
    }
    tasks.clear();
  }
}

bool TaskLoop::wait_for_tasks(std::vector<Task>& tasks) {
  const auto deadline = timers_.empty() ? Clock::time_point::max() : timers_.begin()->first;
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return is_stopping_ || has_urgent_task_ || !tasks_.empty(); };
  if (!has_work() && Clock::now() < deadline) {
    task_condition_.wait_until(lock, deadline, has_work);
    busy_start_time_ = Clock::now();
  }
  tasks.swap(tasks_);
  return !is_stopping_;
}

void TaskLoop::run_urgent_tasks() {
  if (!has_urgent_task_) return;
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(mutex_);
    tasks.swap(urgent_tasks_);
    has_urgent_task_ = false;
  }
  for (const Task& task : tasks) task();
}

void TaskLoop::run_due_timers() {
  const auto now = Clock::now();
  run_urgent_tasks();
  while (!timers_.empty() && timers_.begin()->first <= now) timers_.extract(timers_.begin()).mapped()();
}

}  // namespace lemark
