#pragma once

#include <array>
#include <atomic>
#include <limits>
#include <mutex>
#include <optional>
#include <span>

#include "common/types.h"

namespace lemark {

// Decides which client streams an origin reads. A refusal costs a quarter of a payment and causes another
// request, so an overloaded origin does not refuse the excess: it pauses the streams of the members that are
// above their share, and resumes one whenever its queue is short. Shares are max-min fair, by virtual time.
//
// It measures only the wait from a request's admission until its batch leaves for the leader. So a slow disk
// or a distant quorum pauses nothing, and neither does a stall, or a backlog that is already shrinking.
//
// Thread-safe. Times are those of Environment::get_monotonic_time.
class AdmissionController {
 public:
  // The origin is overloaded once batches keep waiting for longer.
  static constexpr Duration target_delay = std::chrono::milliseconds(50);
  static constexpr Duration interval = std::chrono::milliseconds(100);
  static constexpr double min_virtual_time = std::numeric_limits<double>::lowest();

  // One member's part of the queue.
  class Account {
    friend class AdmissionController;

    size_t waiting_count_ = 0;
    double virtual_time_ = min_virtual_time;  // Each admission during an overload adds 1.
  };

  // One request's entry in the queue. It leaves the queue at most once.
  class Ticket {
   public:
    // Without `account`, the request does not count toward the queue's length.
    Ticket(AdmissionController& controller, Account* account, Duration arrival_time, Duration now);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave_queue(); }

    // The batch leaves for the leader.
    void record_departure(Duration now);
    // The batch needs no ordering, or was refused.
    void leave_queue();
    // Since the arrival, so it includes a pause of the stream. Zero unless record_departure has ended the
    // wait.
    Duration get_queue_delay() const { return queue_delay_; }

   private:
    AdmissionController& controller_;
    Account* const account_;
    const Duration arrival_time_;
    const int64_t interval_number_;
    std::atomic<bool> is_waiting_ = true;
    std::atomic<Duration> queue_delay_{};
  };

  // Counts toward the queue's length, for a request that its client is about to send again.
  class Reservation {
   public:
    Reservation(AdmissionController& controller, Duration now);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

   private:
    AdmissionController& controller_;
    const int64_t interval_number_;
  };

  bool is_overloaded(Duration now) const;
  // False if the member's streams must pause.
  bool admits_member(const Account& account, Duration now);
  // The member's waiting batches, over an equal part of the queue's limit.
  double get_queue_ratio(const Account& account) const;
  // `accounts` have paused streams. Returns the index of the one that may resume a stream now.
  std::optional<size_t> select_account(std::span<const Account* const> accounts, Duration now);
  // The recent mean of Ticket::get_queue_delay.
  Duration get_queue_delay(Duration now) const;

 private:
  // It lasts for `interval`, and on until a counted batch has departed.
  struct Period {
    Duration start_time{};
    size_t initial_waiting_count = 0;
    size_t departure_count = 0;
  };

  struct IntervalCounts {
    int64_t ticket_count = 0;  // Of those that were created in the interval, and still wait.
    int64_t reservation_count = 0;
    int64_t old_departure_count = 0;  // Of tickets that were no longer recent.
  };

  size_t compute_member_limit() const;
  bool has_share(const Account& account) const;
  bool has_capacity(const Account& account, Duration now);
  // Returns nullptr if the interval is no longer recent.
  IntervalCounts* find_counts(int64_t interval_number);
  void add_waiting_batch(Account& account, Duration now);
  void remove_waiting_batch(Account& account, int64_t interval_number);
  void count_departure(Account& account, int64_t interval_number);
  void record_delay(Duration delay, bool is_counted, Duration now);
  void finish_period(Duration now);

  mutable std::mutex mutex_;
  size_t waiting_count_ = 0;                     // The sum over all accounts.
  size_t waiting_member_count_ = 0;              // The accounts whose count is not 0.
  std::array<IntervalCounts, 2> recent_counts_;  // Of the latest interval and the one before.
  int64_t interval_number_ = 0;
  Period period_;
  int standing_period_count_ = 0;  // Consecutive periods with a long queue that did not shrink.
  std::atomic<bool> is_overloaded_ = false;
  Duration denial_time_ = Duration::min();  // When select_account last selected none.
  double departures_per_second_ = 0;
  int64_t queue_limit_ = 0;
  // What a member with an excess has been admitted. A member with less is within its share.
  double virtual_time_ = 0;
  size_t paused_member_count_ = 1;  // At the latest call of select_account.
  Duration mean_delay_{};
  Duration departure_time_{};  // Of the latest batch.
};

}  // namespace lemark
