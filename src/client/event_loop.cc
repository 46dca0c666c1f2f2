#include "client/event_loop.h"

#include <memory>

#include "common/named_thread.h"

namespace lemark {
namespace {

constexpr Duration max_poll_interval = std::chrono::milliseconds(5);

}  // namespace

EventLoop::EventLoop()
    : thread_(start_named_thread("lemark-client", ThreadClass::relay, [this] { run_loop(); })) {}

EventLoop::~EventLoop() {
  post_task([this] { queue_.Shutdown(); });
  thread_.join();
}

void EventLoop::post_task(Task task) {
  const std::lock_guard lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  if (posted_tasks_.size() == 1) alarm_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &alarm_);
}

void EventLoop::schedule_task(TimePoint time, Task task) { timers_.emplace(time, std::move(task)); }

void* EventLoop::create_tag(Completion completion) { return new Completion(std::move(completion)); }

void EventLoop::run_loop() {
  TimePoint timer_resume_time;
  for (;;) {
    // Ready completions get as much time as the timers took. Otherwise a backlog of timeouts would starve
    // the responses that end it.
    if (const TimePoint now = Clock::now(); now >= timer_resume_time) {
      run_due_timers(now);
      timer_resume_time = now + 2 * (Clock::now() - now);
    }
    poll_sockets();
    void* tag = nullptr;
    bool is_ok = false;
    const auto status = queue_.AsyncNext(
        &tag, &is_ok,
        timers_.empty() ? gpr_inf_future(GPR_CLOCK_MONOTONIC) : to_grpc_deadline(timers_.begin()->first));
    if (status == grpc::CompletionQueue::SHUTDOWN) return;
    if (status == grpc::CompletionQueue::TIMEOUT) {
      timer_resume_time = {};
    } else if (tag == &alarm_) {
      run_posted_tasks();
    } else {
      const std::unique_ptr<Completion> completion(static_cast<Completion*>(tag));
      (*completion)(is_ok);
    }
  }
}

// gRPC polls the process's sockets only for a queue that is empty. Calls that fail at once can keep queue_
// from ever being empty, and then no connection would be established again.
void EventLoop::poll_sockets() {
  const TimePoint now = Clock::now();
  if (now < next_poll_time_) return;
  next_poll_time_ = now + max_poll_interval;
  void* tag = nullptr;
  bool is_ok = false;
  empty_queue_.AsyncNext(&tag, &is_ok, gpr_inf_past(GPR_CLOCK_MONOTONIC));
}

void EventLoop::run_posted_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_tasks_);
  }
  for (const Task& task : tasks) task();
}

void EventLoop::run_due_timers(TimePoint now) {
  while (!timers_.empty() && timers_.begin()->first <= now) timers_.extract(timers_.begin()).mapped()();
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
