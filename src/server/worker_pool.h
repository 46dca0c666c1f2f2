#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

#include "common/named_thread.h"
#include "common/parallel_loop.h"

namespace lemark {

// Threads that run tasks. With one thread, tasks without a share run in order. Thread-safe.
class WorkerPool {
 public:
  using Task = std::function<void()>;
  // One caller's position in the start-time fair queue. Use it with one pool only.
  class FairShare {
    friend class WorkerPool;
    uint64_t finish_time_ = 0;
  };

  WorkerPool(std::string_view name, size_t thread_count, ThreadClass thread_class = ThreadClass::computation);
  // Waits for the running tasks, and drops the rest.
  ~WorkerPool();

  void submit_task(Task task);
  // Backlogged shares get equal totals of `cost`, however many tasks each has queued.
  void submit_fair_task(FairShare& share, uint64_t cost, Task task);
  // A ParallelLoop on the calling thread and up to `helper_count` of the pool's. Each takes the next index
  // when it is free, so the loop never waits for a helper that has not started, and a task may call this.
  void run_parallel_loop(size_t count, size_t helper_count, const LoopBody& body);

 private:
  void run_tasks(std::condition_variable& wakeup);
  // Unlocks `lock`.
  void wake_thread(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::multimap<uint64_t, Task> tasks_by_start_time_;
  uint64_t virtual_time_ = 0;
  std::deque<std::condition_variable> wakeups_;  // One per thread.
  // Those of the idle threads. The last one is woken first, since its caches and buffers are warm.
  std::vector<std::condition_variable*> idle_wakeups_;
  // One thread is woken at a time, and it wakes the next, so a burst costs its submitter one wakeup.
  bool is_waking_ = false;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace lemark
