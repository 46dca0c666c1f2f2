#include "client/event_loop.h"

#include "common/named_thread.h"
#include "rpc/completion_queue.h"

namespace lemark {

CompletionPoller::CompletionPoller()
    : thread_(start_named_thread("lemark-poller", ThreadClass::relay,
                                 [this] { run_completion_queue(queue_); })) {}

EventLoop::EventLoop(grpc::CompletionQueue& queue)
    : queue_(queue),
      thread_(start_named_thread("lemark-client", ThreadClass::relay, [this] { tasks_.run_loop(); })) {}

void* EventLoop::create_tag(Completion completion) {
  return create_completion_tag([this, completion = std::move(completion)](bool is_ok) mutable {
    post_task([completion = std::exchange(completion, nullptr), is_ok] { completion(is_ok); });
  });
}

void Executor::wait_until_idle() {
  std::unique_lock lock(mutex_);
  idle_condition_.wait(lock, [this] { return work_count_ == 0; });
}

void Executor::add_work_count(int difference) {
  const std::lock_guard lock(mutex_);
  work_count_ += difference;
  if (work_count_ == 0) idle_condition_.notify_all();
}

gpr_timespec to_grpc_deadline(TimePoint time) {
  const auto remaining = std::chrono::ceil<Duration>(time - Clock::now());
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_micros(remaining.count(), GPR_TIMESPAN));
}

}  // namespace lemark
