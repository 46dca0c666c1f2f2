#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "common/types.h"

namespace lemark {

// Decides, before a request is parsed, whether an origin refuses it. A queue that outlasts the members'
// timers only collects their retries, so once batches keep waiting for longer than target_delay, the queue is
// limited to what the origin sends in that time. The waiting members get equal parts of it.
//
// It measures only the wait from a request's arrival until its batch leaves for the leader. So a slow disk or
// a distant quorum sets no limit, and neither does a stall, or a backlog that is already shrinking.
//
// Thread-safe. Times are those of Environment::get_monotonic_time.
class AdmissionController {
 public:
  static constexpr Duration target_delay = std::chrono::milliseconds(50);
  static constexpr Duration interval = std::chrono::milliseconds(100);
  static constexpr size_t min_member_limit = 2;
  static constexpr Duration min_retry_delay = std::chrono::milliseconds(20);
  static constexpr Duration max_retry_delay = std::chrono::seconds(1);

  // One member's part of the queue.
  class Account {
    friend class AdmissionController;

    // Adjusts admitted_fraction_ so that the queue exceeds the limit half of the time. Returns true if `age`
    // is in that fraction.
    bool rank_request(Duration age, bool exceeds_limit, Duration now);

    size_t waiting_count_ = 0;
    // While there is a limit, only this fraction of its requests is admitted: the oldest.
    double admitted_fraction_ = 1;
    Duration request_time_{};
    Duration retry_time_{};  // Of its latest refusal.
    std::array<Duration, 64> recent_ages_{};
    size_t request_count_ = 0;
  };

  // One request's place in the queue. It leaves the queue at most once.
  class Ticket {
   public:
    // Without `account`, the request cannot be refused, and does not count toward the limit.
    Ticket(AdmissionController& controller, Account* account, Duration arrival_time);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave_queue(); }

    // The batch leaves for the leader.
    void record_departure(Duration now);
    // The batch needs no ordering, or was refused.
    void leave_queue();
    // Zero unless record_departure has ended the wait.
    Duration get_queue_delay() const { return queue_delay_; }

   private:
    AdmissionController& controller_;
    Account* const account_;
    const Duration arrival_time_;
    std::atomic<bool> is_waiting_ = true;
    std::atomic<Duration> queue_delay_{};
  };

  // Returns the time after which the client should retry, or nothing if the request is admitted. `get_age`
  // returns the time since its transfers were first submitted. A member's oldest requests are admitted first,
  // up to twice its limit.
  std::optional<Duration> find_retry_delay(Account& account, const std::function<Duration()>& get_age,
                                           Duration now);
  // True until the retry delay of each refusal has ended.
  bool is_refusing(Duration now) const { return now < last_retry_time_.load(std::memory_order_relaxed); }
  // The recent mean of Ticket::get_queue_delay.
  Duration get_queue_delay(Duration now) const;

 private:
  // It lasts for `interval`, and on until a counted batch has departed.
  struct Period {
    Duration start_time{};
    size_t initial_waiting_count = 0;
    size_t departure_count = 0;
    bool has_refusal = false;
  };

  void reset_limit_if_idle(Duration now);
  void add_waiting_batch(Account& account, Duration now);
  void remove_waiting_batch(Account& account);
  void record_delay(Duration delay, bool is_counted, Duration now);
  void finish_period(Duration now);

  mutable std::mutex mutex_;
  size_t waiting_count_ = 0;         // The sum over all accounts.
  size_t waiting_member_count_ = 0;  // The accounts whose count is not 0.
  Period period_;
  int standing_period_count_ = 0;  // Consecutive periods with a long queue that did not shrink.
  bool is_limiting_ = false;
  double departures_per_second_ = 0;
  Duration mean_delay_{};
  Duration departure_time_{};  // Of the latest batch.
  std::atomic<Duration> last_retry_time_{};
};

}  // namespace lemark
