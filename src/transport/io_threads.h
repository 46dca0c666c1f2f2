#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "transport/asio.h"

namespace lemark {

// Threads that each run their own io_context, so that the objects on one context need no lock.
class IoThreads {
 public:
  IoThreads(std::string_view name, size_t thread_count);
  ~IoThreads();

  // No handler runs after this returns.
  void stop_threads();
  // `index` may have any value.
  asio::io_context& get_context(size_t index) { return contexts_[index % contexts_.size()]; }
  asio::io_context& get_next_context() { return get_context(next_index_++); }

 private:
  std::deque<asio::io_context> contexts_;
  std::vector<std::jthread> threads_;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace lemark
