#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

namespace lemark {

// Limits one member's unanswered batches to those that the ledger answers within `max_delay`, once their wait
// has stayed above that although receipts arrive. A longer queue only collects the member's own retries. A
// burst or an outage sets no limit.
class BacklogLimit {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::milliseconds max_delay{200};

  // Returns false if a further batch must be refused while `open_count` are unanswered.
  bool try_admit_batch(size_t open_count, Clock::time_point now);
  // `latency` is absent for a replay, which waits for no commit.
  void record_receipt(std::optional<Clock::duration> latency, Clock::time_point now);
  // An admitted batch has got no receipt. It counts in part, or expiring batches would close the limit.
  void record_failure() { ++period_.failure_count; }

 private:
  // A time of max_delay.
  struct Period {
    Clock::time_point end_time;
    size_t receipt_count = 0;
    size_t failure_count = 0;
    bool has_fast_receipt = false;
    bool has_refusal = false;
  };

  void advance_period(Clock::time_point now);

  Period period_;
  int slow_period_count_ = 0;
  std::optional<size_t> max_open_count_;
};

}  // namespace lemark
