#include "tools/bench/parallel_requests.h"

#include <condition_variable>
#include <mutex>

#include "tools/common/progress_line.h"

namespace lemark {

void run_parallel_requests(std::string_view activity, size_t request_count, size_t window_size,
                           const std::function<void(size_t index, RequestCompletion)>& start_request) {
  std::mutex mutex;
  std::condition_variable completion_condition;
  size_t unfinished_count = 0;
  std::optional<Error> first_error;
  const auto complete_request = [&](std::optional<Error> error) {
    const std::lock_guard lock(mutex);
    if (!first_error) first_error = std::move(error);
    --unfinished_count;
    completion_condition.notify_one();
  };
  ProgressLine progress;
  std::unique_lock lock(mutex);
  for (size_t index = 0; index < request_count && !first_error; ++index) {
    ++unfinished_count;
    lock.unlock();
    if (index % 1024 == 0) progress.update_text(fmt::format("{}: {} of {}", activity, index, request_count));
    start_request(index, complete_request);
    lock.lock();
    completion_condition.wait(lock, [&] { return unfinished_count < window_size; });
  }
  completion_condition.wait(lock, [&] { return unfinished_count == 0; });
  if (first_error) throw_error(first_error->get_code(), "{}: {}", activity, first_error->what());
}

}  // namespace lemark
