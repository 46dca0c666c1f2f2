#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

namespace lemark {

// The queue and timers of the replica thread. Before each ordinary task it runs the urgent tasks and
// then the due timers, so a backlog delays no heartbeat, and after a stall a heartbeat that has arrived
// is seen before the election timer.
class TaskLoop {
 public:
  using Task = std::function<void()>;
  using Clock = std::chrono::steady_clock;

  // Thread-safe. Tasks of one kind run in order.
  void post_task(Task task);
  // An ordinary task, which does not wake the thread during the delay of defer_wakeups.
  void post_deferrable_task(Task task);
  void post_urgent_task(Task task);
  void stop_loop();

  // Only on the loop's thread, or before it starts. With no delay, `task` follows the queued tasks.
  void schedule_task(Clock::duration delay, Task task);
  // Only on the loop's thread. After `delay`, `task` follows the tasks that are queued by then.
  void defer_wakeups(Clock::duration delay, Task task);
  // Only on the loop's thread. Whether it has been running tasks for milliseconds without waiting for one.
  bool has_backlog() const;
  // Returns after stop_loop.
  void run_loop();

 private:
  void append_task(Task task);
  bool wait_for_tasks(std::vector<Task>& tasks);
  void run_urgent_tasks();
  void run_due_timers();

  std::multimap<Clock::time_point, Task> timers_;
  Clock::time_point busy_start_time_ = Clock::time_point::max();
  std::mutex mutex_;
  std::condition_variable task_condition_;
  std::vector<Task> tasks_;
  std::vector<Task> urgent_tasks_;
  std::atomic<Clock::time_point> deferral_end_time_{};
  std::atomic<bool> has_urgent_task_ = false;
  bool is_stopping_ = false;
};

}  // namespace lemark
