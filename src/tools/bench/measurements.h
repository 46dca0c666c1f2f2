#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "tools/bench/histogram.h"
#include "tools/bench/process_monitor.h"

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

// One second of a run, or several of a run that is longer than Measurements::max_period_count seconds.
struct MeasuredPeriod {
  Histogram latencies;                      // Of the transfers that were due in it.
  std::atomic<uint64_t> receipt_count = 0;  // Of the receipts that arrived in it.
};

// What a run observed. Latency runs from the scheduled send, and a miss counts as at least the timeout.
// The transfers of bulk files count in the totals, but in no latency except bulk_latencies.
struct Measurements {
  static constexpr size_t interval_count = 120;
  static constexpr size_t max_period_count = 1000;

  Duration duration{};  // Of the schedule.
  alignas(64) std::atomic<uint64_t> offered_count = 0;
  alignas(64) std::atomic<uint64_t> receipted_count = 0;
  std::atomic<uint64_t> rejected_count = 0;
  std::atomic<uint64_t> signature_count = 0;
  std::atomic<Duration> last_receipt_offset{};
  std::atomic<Duration> max_receipt_gap{};
  alignas(64) Histogram schedule_delays;    // How far the load generator itself fell behind.
  std::atomic<uint64_t> dropped_count = 0;  // The transfers for which the load generator had no memory.
  ProcessUsage usage;
  size_t open_connection_count = 0;
  uint64_t resubmission_count = 0;
  std::chrono::seconds period_length{1};
  std::vector<MeasuredPeriod> periods;
  std::vector<Histogram> member_latencies;
  Histogram bulk_latencies;
  // Transfer latencies, by the part of the schedule in which they were due.
  std::vector<Histogram> intervals = std::vector<Histogram>(interval_count);
  Histogram read_latencies;
  Histogram feed_latencies;  // Until the creditor has verified the receipt and the payload.
  std::atomic<uint64_t> interbank_count =
      0;  // The settled payments to another member, which a feed must have.
  FailureCounter missed_transfers;
  FailureCounter missed_reads;
  FailureCounter wrong_answers;  // Stale reads, and final balances that the receipts do not explain.
  size_t account_count = 0;
  std::atomic<uint64_t> checked_account_count = 0;

  // The periods cover the schedule and `timeout` after it.
  void allocate_histograms(size_t member_count, Duration timeout) {
    const Duration covered = duration + std::min<Duration>(timeout, std::chrono::minutes(1));
    period_length = std::chrono::ceil<std::chrono::seconds>(covered / max_period_count + Duration(1));
    periods = std::vector<MeasuredPeriod>(covered / period_length + 1);
    member_latencies = std::vector<Histogram>(member_count);
  }
  MeasuredPeriod& get_period(Duration offset) {
    return periods[std::min<size_t>(offset / period_length, periods.size() - 1)];
  }
  Histogram& get_interval(Duration offset) {
    return intervals[std::min<size_t>(offset * interval_count / (duration + Duration(1)),
                                      interval_count - 1)];
  }
  void add_transfer_latencies(Histogram& total) const {
    for (const Histogram& interval : intervals) total.add_samples(interval);
  }
};

}  // namespace lemark
