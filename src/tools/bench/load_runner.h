#pragma once

#include <unordered_set>

#include "tools/bench/measurements.h"
#include "tools/bench/member_pool.h"
#include "tools/bench/tracked_account.h"

namespace lemark {

struct ScheduledTransfer {
  size_t member_index = 0;
  TransferRequest request;
  // Null if the run does not track the account.
  TrackedAccount* debtor = nullptr;
  TrackedAccount* creditor = nullptr;
  // created_at is the result of a lookup, which a concurrent first use of the reference can outdate.
  bool has_resolved_time = false;
  bool is_bulk = false;
};

// Sends requests at their scheduled offsets, whether or not earlier ones were answered, and measures and
// checks the answers. The send methods sleep until `offset`, and are thread-safe.
class LoadRunner {
 public:
  LoadRunner(MemberPool& members, Duration timeout, Measurements& measurements);

  // For a schedule that may repeat a transfer: accounts change once per index above `initial_index`.
  void ignore_repeated_receipts(LogIndex initial_index) { initial_index_ = initial_index; }
  void start_clock(TimePoint start_time) {
    start_time_ = start_time;
    start_timestamp_ = get_current_timestamp() - get_offset().count();
  }
  Timestamp to_timestamp(Duration offset) const { return start_timestamp_ + offset.count(); }
  Duration get_offset() const { return std::chrono::duration_cast<Duration>(Clock::now() - start_time_); }

  void send_transfer(Duration offset, ScheduledTransfer transfer);
  // The answer must reflect every receipt of `account` that preceded the read.
  void send_balance_read(Duration offset, size_t member_index, const TrackedAccount& account,
                         ReplicaId replica = no_replica);
  void send_status_read(Duration offset, size_t member_index, StatusQuery query, bool expect_committed,
                        ReplicaId replica = no_replica);
  // A reference of the member that was receipted lately, or "".
  std::string get_receipted_reference(size_t member_index);
  bool has_unanswered_requests() const { return unanswered_bytes_ != 0; }

 private:
  struct SentTransfer {
    Duration offset;
    size_t member_index;
    TrackedAccount* debtor;
    TrackedAccount* creditor;
    int64_t amount_minor;
    bool is_bulk;
  };

  void wait_for_offset(Duration offset);
  Duration measure_latency(Duration offset, bool is_miss) const;
  void handle_transfer_result(const SentTransfer& sent, const Result<TransferAnswer>& result);
  void handle_receipt(const SentTransfer& sent, const Receipt& receipt);
  bool is_new_receipt(LogIndex index);
  void finish_read(Duration offset, const Error* error);

  MemberPool& members_;
  const Duration timeout_;
  Measurements& measurements_;
  TimePoint start_time_;
  Timestamp start_timestamp_ = 0;
  std::optional<LogIndex> initial_index_;
  alignas(64) std::atomic<size_t> unanswered_bytes_ = 0;
  alignas(64) std::mutex mutex_;
  std::unordered_set<LogIndex> receipted_indexes_;  // Only with initial_index_.
  std::vector<std::string> receipted_references_;   // By member.
};

}  // namespace lemark
