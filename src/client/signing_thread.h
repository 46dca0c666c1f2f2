#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "client/backoff.h"
#include "http2/tls_context.h"

namespace lemark {

// An external key can block for any time, so a client uses it only on this thread, never on an event loop.
// The thread also renews the client's session certificate. Thread-safe.
class SigningThread {
 public:
  // Issues the first certificate on the calling thread, and throws if `key` cannot sign.
  explicit SigningThread(const SigningKey& key);

  // Tasks run in order. They must have finished before the destructor runs.
  void post_task(std::function<void()> task);
  // For a new connection. While renewals fail, it keeps the previous certificate.
  http2::TlsContext get_tls_context() const;

 private:
  using WallClock = std::chrono::system_clock;

  std::function<void()> wait_for_task(const std::stop_token& stop_token, TimePoint deadline);
  void run_tasks(const std::stop_token& stop_token);
  void renew_certificate();

  const SigningKey key_;
  WallClock::time_point issue_time_;
  mutable std::mutex mutex_;
  std::condition_variable_any task_condition_;
  std::deque<std::function<void()>> tasks_;
  http2::TlsContext tls_context_;
  std::jthread thread_;  // It is joined before the other members are destroyed.
};

}  // namespace lemark
