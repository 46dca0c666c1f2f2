#pragma once

#include <deque>
#include <mutex>

#include "client/backoff.h"
#include "client/types.h"

namespace lemark {

// The retry timer of one member's own software: until a transfer has its answer, it submits the transfer
// again and polls its status, whatever the client library does. Thread-safe.
class Resubmitter {
 public:
  using SendFunction = std::function<void(const TransferRequest&, Callback<TransferAnswer>)>;
  struct Options {
    Duration interval;
    Duration timeout;
    // Resubmissions per second. A backlog that needs more has a longer interval.
    double max_rate;
    SendFunction submit_transfer;
    SendFunction poll_status;
  };

  explicit Resubmitter(Options options) : options_(std::move(options)) {}

  // `callback` runs once, with the first final answer or with `unavailable` after the timeout.
  void submit_transfer(TransferRequest transfer, Callback<TransferAnswer> callback, TimePoint now);
  // Returns the number of resubmissions. One thread calls it every few milliseconds.
  size_t resubmit_due_transfers(TimePoint now);

 private:
  struct Submission;
  struct Timer {
    TimePoint due_time;
    std::shared_ptr<Submission> submission;
  };

  void start_attempt(const std::shared_ptr<Submission>& submission, TimePoint now);
  std::shared_ptr<Submission> take_due_submission(TimePoint now);

  const Options options_;
  std::mutex mutex_;
  std::deque<Timer> timers_;
  TimePoint refill_time_;
  double token_count_ = 0;
};

}  // namespace lemark
