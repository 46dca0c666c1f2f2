#include "client/signing_thread.h"

#include "common/error.h"

namespace lemark {
namespace {

constexpr std::chrono::seconds renewal_check_interval{1};
constexpr auto session_renewal_age = std::chrono::seconds(default_session_lifetime) / 4;

}  // namespace

SigningThread::SigningThread(const SigningKey& key)
    : key_(key),
      issue_time_(WallClock::now()),
      tls_context_(http2::create_client_context(key)),
      thread_([this](const std::stop_token& stop_token) { run_tasks(stop_token); }) {}

void SigningThread::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  task_condition_.notify_one();
}

http2::TlsContext SigningThread::get_tls_context() const {
  const std::lock_guard lock(mutex_);
  return tls_context_;
}

std::function<void()> SigningThread::wait_for_task(const std::stop_token& stop_token, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!task_condition_.wait_until(lock, stop_token, deadline, [this] { return !tasks_.empty(); })) return {};
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

void SigningThread::run_tasks(const std::stop_token& stop_token) {
  TimePoint next_check_time = Clock::now() + renewal_check_interval;
  while (!stop_token.stop_requested()) {
    if (const auto task = wait_for_task(stop_token, next_check_time)) task();
    if (Clock::now() < next_check_time) continue;
    // The age is negative after the clock has stepped back.
    if (std::chrono::abs(WallClock::now() - issue_time_) >= session_renewal_age) renew_certificate();
    next_check_time = Clock::now() + renewal_check_interval;
  }
}

void SigningThread::renew_certificate() {
  const WallClock::time_point time = WallClock::now();
  const auto result = capture_error([&] { return http2::create_client_context(key_); });
  if (std::holds_alternative<Error>(result)) return;
  issue_time_ = time;
  const std::lock_guard lock(mutex_);
  tls_context_ = std::get<http2::TlsContext>(result);
}

}  // namespace lemark
