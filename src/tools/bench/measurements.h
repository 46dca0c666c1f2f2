#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "tools/bench/histogram.h"

namespace lemark {

// Counts events, and keeps the description of the first. Thread-safe.
class FailureCounter {
 public:
  void add_failure(std::string_view description) {
    if (count_++ != 0) return;
    const std::lock_guard lock(mutex_);
    first_description_ = description;
  }
  uint64_t get_count() const { return count_; }
  std::string get_first_description() const {
    const std::lock_guard lock(mutex_);
    return first_description_;
  }

 private:
  std::atomic<uint64_t> count_ = 0;
  mutable std::mutex mutex_;
  std::string first_description_;
};

// What a run observed. Latency runs from the scheduled send, and a miss counts as at least the timeout.
struct Measurements {
  static constexpr size_t interval_count = 120;

  Duration duration{};  // Of the schedule.
  alignas(64) std::atomic<uint64_t> offered_count = 0;
  alignas(64) std::atomic<uint64_t> receipted_count = 0;
  std::atomic<uint64_t> rejected_count = 0;
  std::atomic<uint64_t> signature_count = 0;
  std::atomic<Duration> last_receipt_offset{};
  alignas(64) std::atomic<Duration> max_schedule_delay{};  // How far the load generator itself fell behind.
  // Transfer latencies, by the part of the schedule in which they were due.
  std::vector<Histogram> intervals = std::vector<Histogram>(interval_count);
  Histogram read_latencies;
  FailureCounter missed_transfers;
  FailureCounter missed_reads;
  FailureCounter wrong_answers;  // Stale reads, and final balances that the receipts do not explain.
  size_t account_count = 0;
  std::atomic<uint64_t> checked_account_count = 0;

  Histogram& get_interval(Duration offset) {
    return intervals[std::min<size_t>(offset * interval_count / (duration + Duration(1)),
                                      interval_count - 1)];
  }
  void add_transfer_latencies(Histogram& total) const {
    for (const Histogram& interval : intervals) total.add_samples(interval);
  }
};

}  // namespace lemark
