#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/named_thread.h"

namespace lemark::http2 {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Task = std::function<void()>;

// The owner of a socket in an EventLoop.
class SocketHandler {
 public:
  virtual ~SocketHandler() = default;
  // `events` are those of epoll, which is level-triggered here.
  virtual void handle_events(uint32_t events) = 0;
  // The loop is about to end.
  virtual void handle_stop() {}
};

// A thread that serves sockets. Each iteration runs the ready sockets, the posted tasks, the due timers and
// the deferred tasks, in this order.
class EventLoop {
 public:
  using TimerId = std::pair<TimePoint, uint64_t>;

  // Under load, iterations start `poll_interval_per_socket` apart for each socket, and at most
  // `max_poll_interval` apart. One wakeup then serves many sockets, and a loop with few sockets or events
  // adds no latency.
  //
  // With `max_read_duration`, output goes first: an iteration also runs the posted and deferred tasks before
  // the sockets, and leaves the sockets that it has not reached in that time to the next one. A handler can
  // then get a spurious event.
  EventLoop(std::string_view thread_name, ThreadClass thread_class, Clock::duration max_poll_interval = {},
            std::optional<Clock::duration> max_read_duration = {},
            Clock::duration poll_interval_per_socket = std::chrono::microseconds(8));
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Runs the posted tasks, closes the connections, drops the timers, and joins the thread. Tasks that are
  // posted later never run. Not on the loop's thread.
  void stop_loop();
  // Thread-safe. Tasks run in order. It makes a system call only if the loop is waiting.
  void post_task(Task task);
  // Returns a post_task that may outlive the loop.
  std::function<void(Task)> create_task_poster();
  bool is_current_thread() const { return std::this_thread::get_id() == thread_.get_id(); }

  // The other methods run only on the loop's thread.
  // When the loop last polled the sockets. The input that it reads now has waited at least since then.
  TimePoint get_input_time() const { return poll_time_; }
  TimerId schedule_task(TimePoint time, Task task);
  // Has no effect on a task that has run.
  void cancel_task(const TimerId& timer) { timers_.erase(timer); }
  // Runs `task` at the end of the current iteration.
  void defer_task(Task task) { deferred_tasks_.push_back(std::move(task)); }

  // The loop keeps `handler` alive until the end of the iteration that removes it.
  void add_socket(int descriptor, uint32_t events, std::shared_ptr<SocketHandler> handler);
  void set_socket_events(int descriptor, uint32_t events);
  void remove_socket(int descriptor);

 private:
  struct Inbox;

  void run_loop();
  // Waits unless there is work, and fills ready_sockets_.
  void poll_sockets();
  void serve_ready_sockets();
  // Returns false once the loop must stop.
  bool run_posted_tasks();
  void run_deferred_tasks();

  const Clock::duration max_poll_interval_;
  const std::optional<Clock::duration> max_read_duration_;
  const Clock::duration poll_interval_per_socket_;
  const std::shared_ptr<Inbox> inbox_;
  const int epoll_descriptor_;
  std::unordered_map<int, std::shared_ptr<SocketHandler>> handlers_;
  std::map<TimerId, Task> timers_;
  uint64_t timer_count_ = 0;
  std::vector<Task> running_tasks_;
  std::vector<Task> deferred_tasks_;
  TimePoint poll_time_;
  TimePoint next_poll_time_;
  double events_per_second_ = 0;
  std::deque<std::pair<int, uint32_t>> ready_sockets_;  // Descriptors with their events.
  std::jthread thread_;
};

}  // namespace lemark::http2
