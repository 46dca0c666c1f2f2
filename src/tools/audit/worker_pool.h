#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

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

}  // namespace lemark
