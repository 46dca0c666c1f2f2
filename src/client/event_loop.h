#pragma once

#include <grpcpp/completion_queue.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "client/backoff.h"
#include "common/task_loop.h"

namespace lemark {

gpr_timespec to_grpc_deadline(TimePoint time);

// The one thread of a context that waits inside gRPC. With several, gRPC would wake another after each
// socket event to take over the polling, and a burst of responses would wait for those wakeups in turn.
class CompletionPoller {
 public:
  CompletionPoller();
  // Requires that no gRPC operation is outstanding.
  ~CompletionPoller() { queue_.Shutdown(); }

  grpc::CompletionQueue& get_queue() { return queue_; }

 private:
  grpc::CompletionQueue queue_;
  std::jthread thread_;
};

// A thread that runs tasks, timers and the completions of gRPC operations.
class EventLoop {
 public:
  using Task = TaskLoop::Task;
  using Completion = std::function<void(bool is_ok)>;

  explicit EventLoop(grpc::CompletionQueue& queue);
  ~EventLoop() { tasks_.stop_loop(); }

  // Thread-safe. Tasks run in order.
  void post_task(Task task) { tasks_.post_task(std::move(task)); }
  // Only on the loop's thread.
  void schedule_task(TimePoint time, Task task) {
    tasks_.schedule_task(time - Clock::now(), std::move(task));
  }
  // Returns a tag for one operation on get_queue().
  void* create_tag(Completion completion);
  grpc::CompletionQueue& get_queue() { return queue_; }

 private:
  grpc::CompletionQueue& queue_;
  TaskLoop tasks_{TimerPriority::between_rounds};
  std::jthread thread_;
};

// One client's access to an event loop. It counts the client's unfinished work, which may therefore
// refer to the client by pointer.
class Executor {
 public:
  explicit Executor(EventLoop& loop) : loop_(loop) {}

  // As in EventLoop.
  void post_task(EventLoop::Task task) { loop_.post_task(track_work(std::move(task))); }
  void schedule_task(TimePoint time, EventLoop::Task task) {
    loop_.schedule_task(time, track_work(std::move(task)));
  }
  void* create_tag(EventLoop::Completion completion) {
    return loop_.create_tag(track_work(std::move(completion)));
  }
  grpc::CompletionQueue* get_queue() { return &loop_.get_queue(); }

  // Not on the loop's thread.
  void wait_until_idle();

 private:
  template <typename... Arguments>
  std::function<void(Arguments...)> track_work(std::function<void(Arguments...)> work) {
    add_work_count(1);
    return [this, work = std::move(work)](Arguments... arguments) mutable {
      std::exchange(work, nullptr)(arguments...);  // Destroys the captures before the count drops.
      add_work_count(-1);
    };
  }
  void add_work_count(int difference);

  EventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable idle_condition_;
  int64_t work_count_ = 0;
};

}  // namespace lemark
