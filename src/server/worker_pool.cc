#include "server/worker_pool.h"

#include <utility>

namespace lemark {

WorkerPool::WorkerPool(std::string_view name, size_t thread_count, ThreadClass thread_class) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_named_thread(name, thread_class, [this] { run_tasks(); }));
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  task_condition_.notify_all();
}

void WorkerPool::submit_task(Task task) {
  FairShare new_share;
  submit_fair_task(new_share, 0, std::move(task));
}

void WorkerPool::submit_fair_task(FairShare& share, uint64_t cost, Task task) {
  std::unique_lock lock(mutex_);
  const uint64_t start_time = std::max(virtual_time_, share.finish_time_);
  share.finish_time_ = start_time + cost;
  tasks_by_start_time_.emplace(start_time, std::move(task));
  wake_thread(lock);
}

void WorkerPool::wake_thread(std::unique_lock<std::mutex>& lock) {
  const bool should_wake =
      !tasks_by_start_time_.empty() && idle_thread_count_ > 0 && !std::exchange(is_waking_, true);
  lock.unlock();
  if (should_wake) task_condition_.notify_one();
}

void WorkerPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (tasks_by_start_time_.empty()) {
      ++idle_thread_count_;
      task_condition_.wait(lock);
      --idle_thread_count_;
      is_waking_ = false;
      continue;
    }
    auto node = tasks_by_start_time_.extract(tasks_by_start_time_.begin());
    virtual_time_ = node.key();
    wake_thread(lock);
    node.mapped()();
    node = {};
    lock.lock();
  }
}

}  // namespace lemark
