#include "server/worker_pool.h"

#include <algorithm>
#include <atomic>
#include <latch>
#include <utility>

namespace lemark {
namespace {

// Shared by the threads of one loop. A late helper finds no index left, so it does not use body_.
class LoopState {
 public:
  LoopState(size_t count, const LoopBody& body)
      : count_(count), body_(body), unfinished_calls_(static_cast<ptrdiff_t>(count)) {}

  void run_calls() {
    for (size_t index = next_index_++; index < count_; index = next_index_++) {
      try {
        if (!has_failed_) body_(index);
      } catch (...) {
        if (!has_failed_.exchange(true)) exception_ = std::current_exception();
      }
      unfinished_calls_.count_down();
    }
  }

  void wait_for_calls() {
    unfinished_calls_.wait();
    if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
  }

 private:
  const size_t count_;
  const LoopBody& body_;
  std::atomic<size_t> next_index_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr exception_;
  std::latch unfinished_calls_;
};

}  // namespace

WorkerPool::WorkerPool(std::string_view name, size_t thread_count, ThreadClass thread_class)
    : wakeups_(thread_count) {
  for (std::condition_variable& wakeup : wakeups_) {
    threads_.push_back(start_named_thread(name, thread_class, [this, &wakeup] { run_tasks(wakeup); }));
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  for (std::condition_variable& wakeup : wakeups_) wakeup.notify_one();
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

void WorkerPool::run_parallel_loop(size_t count, size_t helper_count, const LoopBody& body) {
  const auto state = std::make_shared<LoopState>(count, body);
  for (size_t index = 0; index < std::min(helper_count, threads_.size()); ++index) {
    submit_task([state] { state->run_calls(); });
  }
  state->run_calls();
  state->wait_for_calls();
}

void WorkerPool::wake_thread(std::unique_lock<std::mutex>& lock) {
  if (tasks_by_start_time_.empty() || idle_wakeups_.empty() || std::exchange(is_waking_, true))
    return lock.unlock();
  std::condition_variable* wakeup = idle_wakeups_.back();
  idle_wakeups_.pop_back();
  lock.unlock();
  wakeup->notify_one();
}

void WorkerPool::run_tasks(std::condition_variable& wakeup) {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (tasks_by_start_time_.empty()) {
      idle_wakeups_.push_back(&wakeup);
      wakeup.wait(lock, [&] { return is_stopping_ || std::ranges::count(idle_wakeups_, &wakeup) == 0; });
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
