#include "tools/bench/resubmitter.h"

#include <atomic>

namespace lemark {
namespace {

constexpr double token_bucket_seconds = 0.05;

}  // namespace

struct Resubmitter::Submission {
  Submission(TransferRequest transfer, Callback<TransferAnswer> callback, TimePoint deadline)
      : transfer(std::move(transfer)), callback(std::move(callback)), deadline(deadline) {}

  void deliver_result(Result<TransferAnswer> result) {
    if (!is_answered.exchange(true)) callback(std::move(result));
  }

  const TransferRequest transfer;
  const Callback<TransferAnswer> callback;
  const TimePoint deadline;
  std::atomic<bool> is_answered = false;
};

void Resubmitter::submit_transfer(TransferRequest transfer, Callback<TransferAnswer> callback,
                                  TimePoint now) {
  start_attempt(
      std::make_shared<Submission>(std::move(transfer), std::move(callback), now + options_.timeout), now);
}

size_t Resubmitter::resubmit_due_transfers(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
  token_count_ = std::min(token_count_ + elapsed.count() * options_.max_rate,
                          1 + token_bucket_seconds * options_.max_rate);
  size_t resubmission_count = 0;
  while (token_count_ >= 1) {
    const std::shared_ptr<Submission> submission = take_due_submission(now);
    if (!submission) break;
    if (submission->is_answered) continue;
    if (now >= submission->deadline) {
      submission->deliver_result(Error(ErrorCode::unavailable, "no attempt was answered within the timeout"));
      continue;
    }
    --token_count_;
    ++resubmission_count;
    start_attempt(submission, now);
    options_.poll_status(submission->transfer, [submission](Result<TransferAnswer> result) {
      const auto* answer = std::get_if<TransferAnswer>(&result);
      if (answer != nullptr && answer->receipt) submission->deliver_result(std::move(result));
    });
  }
  return resubmission_count;
}

void Resubmitter::start_attempt(const std::shared_ptr<Submission>& submission, TimePoint now) {
  options_.submit_transfer(submission->transfer, [submission](Result<TransferAnswer> result) {
    const auto* error = std::get_if<Error>(&result);
    // After reference_used, the next status poll gets the receipt.
    const bool is_transient =
        error != nullptr
            ? error->get_code() == ErrorCode::unavailable || error->get_code() == ErrorCode::overloaded
            : std::get<TransferAnswer>(result).skip_reason == SkipReason::reference_used;
    if (!is_transient) submission->deliver_result(std::move(result));
  });
  const std::lock_guard lock(mutex_);
  timers_.push_back({now + options_.interval, submission});
}

std::shared_ptr<Resubmitter::Submission> Resubmitter::take_due_submission(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (timers_.empty() || timers_.front().due_time > now) return nullptr;
  std::shared_ptr<Submission> submission = std::move(timers_.front().submission);
  timers_.pop_front();
  return submission;
}

}  // namespace lemark
