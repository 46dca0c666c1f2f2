#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <utility>
#include <vector>

namespace lemark {

using WorkerPool = boost::asio::thread_pool;

// Runs `task` on `pool`. The future has its value or its exception.
template <typename Task>
auto run_on_pool(WorkerPool& pool, Task task) {
  std::packaged_task<decltype(task())()> packaged_task(std::move(task));
  auto future = packaged_task.get_future();
  boost::asio::post(pool, std::move(packaged_task));
  return future;
}

// Calls `visit_element` for each of `elements` on `pool`, waits for all calls, and rethrows the first
// exception.
void visit_on_pool(WorkerPool& pool, auto& elements, const auto& visit_element) {
  std::vector<std::future<void>> calls;
  calls.reserve(elements.size());
  for (auto& element : elements) calls.push_back(run_on_pool(pool, [&] { visit_element(element); }));
  for (const std::future<void>& call : calls) call.wait();
  for (std::future<void>& call : calls) call.get();
}

// Hands short tasks to a pool in groups, because waking a thread costs the caller more than queueing a task.
template <typename Value>
class TaskGroups {
 public:
  TaskGroups(WorkerPool& pool, size_t group_size) : pool_(pool), group_size_(group_size) {}

  // The task starts once its group is full, or at start_group.
  template <typename Task>
  std::future<Value> add_task(Task task) {
    std::future<Value> future = tasks_.emplace_back(std::move(task)).get_future();
    if (tasks_.size() == group_size_) start_group();
    return future;
  }
  void start_group() {
    boost::asio::post(pool_, [tasks = std::exchange(tasks_, {})]() mutable {
      for (auto& task : tasks) task();
    });
  }

 private:
  WorkerPool& pool_;
  const size_t group_size_;
  std::vector<std::packaged_task<Value()>> tasks_;
};

}  // namespace lemark
