#include "server/worker_pool.h"

#include "common/named_thread.h"

namespace lemark {

WorkerPool::WorkerPool(std::string_view name, size_t thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_named_thread(name, [this] { run_tasks(); }));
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
  {
    const std::scoped_lock lock(mutex_);
    const uint64_t start_time = std::max(virtual_time_, share.finish_time_);
    share.finish_time_ = start_time + cost;
    tasks_by_start_time_.emplace(start_time, std::move(task));
  }
  task_condition_.notify_one();
}

void WorkerPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    task_condition_.wait(lock, [this] { return is_stopping_ || !tasks_by_start_time_.empty(); });
    if (is_stopping_) return;
    auto node = tasks_by_start_time_.extract(tasks_by_start_time_.begin());
    virtual_time_ = node.key();
    lock.unlock();
    node.mapped()();
    node = {};
    lock.lock();
  }
}

}  // namespace lemark
