#include "http2/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <mutex>

#include "common/error.h"

namespace lemark::http2 {
namespace {

constexpr int max_event_count = 256;
// A sleep is itself a wakeup, so it saves one only if more than one event arrives meanwhile.
constexpr double min_events_per_poll_interval = 1.25;
constexpr std::chrono::duration<double> event_rate_smoothing_time{0.02};
constexpr Clock::duration max_wait_duration = std::chrono::hours(1);

int require_descriptor(int descriptor) {
  if (descriptor >= 0) return descriptor;
  throw_error(ErrorCode::io_failure, "cannot create an event loop: {}",
              std::generic_category().message(errno));
}

void control_epoll(int epoll_descriptor, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  LEMARK_CHECK(epoll_ctl(epoll_descriptor, operation, descriptor, &event) == 0, "epoll_ctl: errno {}", errno);
}

}  // namespace

struct EventLoop::Inbox {
  ~Inbox() { close(wakeup_descriptor); }

  void post_task(Task task) {
    std::unique_lock lock(mutex);
    if (is_closed) return;
    tasks.push_back(std::move(task));
    if (!std::exchange(is_waiting, false)) return;
    lock.unlock();
    eventfd_write(wakeup_descriptor, 1);
  }

  const int wakeup_descriptor = require_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  std::mutex mutex;
  std::vector<Task> tasks;  // An empty task stops the loop.
  bool is_waiting = false;
  bool is_closed = false;
};

EventLoop::EventLoop(std::string_view thread_name, ThreadClass thread_class,
                     Clock::duration max_poll_interval, std::optional<Clock::duration> max_read_duration,
                     Clock::duration poll_interval_per_socket)
    : max_poll_interval_(max_poll_interval),
      max_read_duration_(max_read_duration),
      poll_interval_per_socket_(poll_interval_per_socket),
      inbox_(std::make_shared<Inbox>()),
      epoll_descriptor_(require_descriptor(epoll_create1(EPOLL_CLOEXEC))) {
  // Edge-triggered, so that the counter needs no read.
  control_epoll(epoll_descriptor_, EPOLL_CTL_ADD, inbox_->wakeup_descriptor, EPOLLIN | EPOLLET);
  thread_ = start_named_thread(thread_name, thread_class, [this] { run_loop(); });
}

EventLoop::~EventLoop() {
  stop_loop();
  close(epoll_descriptor_);
}

void EventLoop::stop_loop() {
  post_task(nullptr);
  if (thread_.joinable()) thread_.join();
}

void EventLoop::post_task(Task task) { inbox_->post_task(std::move(task)); }

std::function<void(Task)> EventLoop::create_task_poster() {
  return [inbox = inbox_](Task task) { inbox->post_task(std::move(task)); };
}

EventLoop::TimerId EventLoop::schedule_task(TimePoint time, Task task) {
  return timers_.emplace(TimerId(time, ++timer_count_), std::move(task)).first->first;
}

void EventLoop::add_socket(int descriptor, uint32_t events, std::shared_ptr<SocketHandler> handler) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, events);
  handlers_[descriptor] = std::move(handler);
}

// NOLINTNEXTLINE(readability-make-member-function-const): it changes the kernel's state.
void EventLoop::set_socket_events(int descriptor, uint32_t events) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, events);
}

void EventLoop::remove_socket(int descriptor) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, 0);
  defer_task([handler = std::move(handlers_.extract(descriptor).mapped())] {});
}

void EventLoop::run_loop() {
  while (run_posted_tasks()) {
    const TimePoint now = Clock::now();
    while (!timers_.empty() && timers_.begin()->first.first <= now)
      timers_.extract(timers_.begin()).mapped()();
    run_deferred_tasks();
    if (ready_sockets_.empty()) {
      std::this_thread::sleep_until(next_poll_time_);
      poll_sockets();
      if (max_read_duration_) {
        if (!run_posted_tasks()) break;
        run_deferred_tasks();
      }
    }
    serve_ready_sockets();
  }
  for (const auto& [descriptor, handler] : std::unordered_map(handlers_)) handler->handle_stop();
  run_deferred_tasks();
  handlers_.clear();
  std::exchange(timers_, {});
  const std::scoped_lock lock(inbox_->mutex);
  inbox_->is_closed = true;
  running_tasks_.swap(inbox_->tasks);
}

void EventLoop::poll_sockets() {
  std::array<epoll_event, max_event_count> events;  // NOLINT(*-member-init)
  int event_count = epoll_wait(epoll_descriptor_, events.data(), max_event_count, 0);
  if (std::unique_lock lock(inbox_->mutex); event_count <= 0 && inbox_->tasks.empty()) {
    inbox_->is_waiting = true;
    lock.unlock();
    const Clock::duration duration =
        timers_.empty() ? max_wait_duration
                        : std::clamp(timers_.begin()->first.first - Clock::now(), {}, max_wait_duration);
    // The timeout of epoll_wait has a resolution of only 1 ms.
    const timespec timeout{duration / std::chrono::seconds(1), (duration % std::chrono::seconds(1)).count()};
    pollfd request{.fd = epoll_descriptor_, .events = POLLIN};
    if (ppoll(&request, 1, &timeout, nullptr) > 0)
      event_count = epoll_wait(epoll_descriptor_, events.data(), max_event_count, 0);
    lock.lock();
    inbox_->is_waiting = false;
  }
  const TimePoint now = Clock::now();
  const std::chrono::duration<double> elapsed_time = now - std::exchange(poll_time_, now);
  // Posted tasks would have woken the loop too.
  events_per_second_ = (events_per_second_ * event_rate_smoothing_time.count() + std::max(event_count, 1)) /
                       (event_rate_smoothing_time + elapsed_time).count();
  const Clock::duration interval =
      std::min<Clock::duration>(max_poll_interval_, poll_interval_per_socket_ * std::ssize(handlers_));
  if (event_count < max_event_count &&
      events_per_second_ * std::chrono::duration<double>(interval).count() >= min_events_per_poll_interval) {
    next_poll_time_ = now + interval;
  }
  for (int index = 0; index < event_count; ++index)
    ready_sockets_.emplace_back(int{events[index].data.fd}, uint32_t{events[index].events});
}

void EventLoop::serve_ready_sockets() {
  const TimePoint deadline = max_read_duration_ ? Clock::now() + *max_read_duration_ : TimePoint::max();
  while (!ready_sockets_.empty()) {
    const auto [descriptor, events] = ready_sockets_.front();
    ready_sockets_.pop_front();
    const auto found = handlers_.find(descriptor);
    if (found != handlers_.end()) found->second->handle_events(events);
    if (max_read_duration_ && Clock::now() >= deadline) return;
  }
}

bool EventLoop::run_posted_tasks() {
  {
    const std::scoped_lock lock(inbox_->mutex);
    running_tasks_.swap(inbox_->tasks);
  }
  const bool is_stopping = std::erase(running_tasks_, nullptr) > 0;
  for (Task& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
  return !is_stopping;
}

void EventLoop::run_deferred_tasks() {
  while (!deferred_tasks_.empty()) {
    running_tasks_.swap(deferred_tasks_);
    for (Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  }
}

}  // namespace lemark::http2
