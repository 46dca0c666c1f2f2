#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "client/backoff.h"

namespace lemark {

gpr_timespec to_grpc_deadline(TimePoint time);

// A thread that runs tasks, timers and the completions of gRPC operations.
class EventLoop {
 public:
  using Task = std::function<void()>;
  using Completion = std::function<void(bool is_ok)>;

  EventLoop();
  // Requires that no gRPC operation is outstanding.
  ~EventLoop();

  // Thread-safe. Tasks run in order.
  void post_task(Task task);
  // Only on the loop's thread.
  void schedule_task(TimePoint time, Task task);
  // Returns a tag for one operation on get_queue(). The loop runs and frees it.
  static void* create_tag(Completion completion);
  grpc::CompletionQueue& get_queue() { return queue_; }

 private:
  void run_loop();
  void poll_sockets();
  void run_posted_tasks();
  void run_due_timers(TimePoint now);

  grpc::CompletionQueue queue_;
  grpc::CompletionQueue empty_queue_;
  TimePoint next_poll_time_;
  std::multimap<TimePoint, Task> timers_;
  std::mutex mutex_;
  std::vector<Task> posted_tasks_;  // Not empty exactly while alarm_ is set.
  grpc::Alarm alarm_;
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
    return EventLoop::create_tag(track_work(std::move(completion)));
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
