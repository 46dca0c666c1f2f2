#include "transport/io_threads.h"

#include "common/named_thread.h"

namespace lemark {

IoThreads::IoThreads(std::string_view name, size_t thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_named_thread(name, ThreadClass::relay, [&context = contexts_.emplace_back(1)] {
      const auto work_guard = asio::make_work_guard(context);
      context.run();
    }));
  }
}

IoThreads::~IoThreads() {
  stop_threads();
  // A pending accept on the first context holds a socket of another one.
  while (!contexts_.empty()) contexts_.pop_front();
}

void IoThreads::stop_threads() {
  for (asio::io_context& context : contexts_) context.stop();
  threads_.clear();
}

}  // namespace lemark
