#include "service/admission_controller.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace lemark {
namespace {

// The first period after a stall always has long delays.
constexpr int min_standing_period_count = 2;
// A stream resumes only while the queue is shorter than the departures of this time.
constexpr Duration queue_limit_duration = std::chrono::milliseconds(75);
constexpr int64_t min_queue_limit = 8;
// The queue empties briefly while resumed clients sign their batches again.
constexpr Duration min_overload_duration = std::chrono::milliseconds(500);
constexpr size_t min_member_limit = 4;
// While any stream is paused, select_account is called at least this often.
constexpr Duration max_denial_interval = std::chrono::milliseconds(20);
// In batches.
constexpr int min_delay_smoothing_count = 16;
constexpr Duration mean_delay_lifetime = std::chrono::seconds(1);

double to_fractional_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, Account* account, Duration arrival_time,
                                    Duration now)
    : controller_(controller),
      account_(account),
      arrival_time_(arrival_time),
      interval_number_(now / interval) {
  if (account_ == nullptr) return;
  const std::scoped_lock lock(controller_.mutex_);
  controller_.add_waiting_batch(*account_, now);
}

void AdmissionController::Ticket::record_departure(Duration now) {
  if (!is_waiting_.exchange(false)) return;
  const Duration delay = std::max(now - arrival_time_, Duration());
  queue_delay_ = delay;
  const std::scoped_lock lock(controller_.mutex_);
  if (account_ != nullptr) controller_.count_departure(*account_, interval_number_);
  controller_.record_delay(delay, account_ != nullptr, now);
}

void AdmissionController::Ticket::leave_queue() {
  if (!is_waiting_.exchange(false) || account_ == nullptr) return;
  const std::scoped_lock lock(controller_.mutex_);
  controller_.remove_waiting_batch(*account_, interval_number_);
}

AdmissionController::Reservation::Reservation(AdmissionController& controller, Duration now)
    : controller_(controller), interval_number_(now / interval) {
  const std::scoped_lock lock(controller_.mutex_);
  if (IntervalCounts* counts = controller_.find_counts(interval_number_)) ++counts->reservation_count;
}

AdmissionController::Reservation::~Reservation() {
  const std::scoped_lock lock(controller_.mutex_);
  if (IntervalCounts* counts = controller_.find_counts(interval_number_)) --counts->reservation_count;
}

AdmissionController::IntervalCounts* AdmissionController::find_counts(int64_t interval_number) {
  if (interval_number > interval_number_) {
    recent_counts_ = {IntervalCounts(),
                      interval_number == interval_number_ + 1 ? recent_counts_[0] : IntervalCounts()};
    interval_number_ = interval_number;
  }
  const auto index = static_cast<size_t>(interval_number_ - interval_number);
  return index < recent_counts_.size() ? &recent_counts_[index] : nullptr;
}

void AdmissionController::add_waiting_batch(Account& account, Duration now) {
  // What was measured before an idle time says nothing about the new load.
  if (waiting_count_ == 0 &&
      now > std::max(period_.start_time + 2 * interval, denial_time_ + min_overload_duration)) {
    period_ = {.start_time = now};
    standing_period_count_ = 0;
    is_overloaded_ = false;
  }
  if (IntervalCounts* counts = find_counts(now / interval)) ++counts->ticket_count;
  ++waiting_count_;
  if (account.waiting_count_++ == 0) ++waiting_member_count_;
  // A member that has used less than its share may later exceed it by up to queue_limit_.
  account.virtual_time_ =
      is_overloaded_ ? std::max(account.virtual_time_, virtual_time_ - static_cast<double>(queue_limit_)) + 1
                     : min_virtual_time;
}

void AdmissionController::remove_waiting_batch(Account& account, int64_t interval_number) {
  LEMARK_CHECK(account.waiting_count_ > 0 && account.waiting_count_ <= waiting_count_,
               "a member has {} of {} waiting batches", account.waiting_count_, waiting_count_);
  if (IntervalCounts* counts = find_counts(interval_number)) --counts->ticket_count;
  --waiting_count_;
  if (--account.waiting_count_ == 0) --waiting_member_count_;
}

void AdmissionController::count_departure(Account& account, int64_t interval_number) {
  // No stream resumes while such a queue drains, but the members within their shares must keep their credit.
  if (is_overloaded_ && std::cmp_greater(account.waiting_count_, queue_limit_))
    virtual_time_ += 1 / static_cast<double>(paused_member_count_);
  remove_waiting_batch(account, interval_number);
  if (find_counts(interval_number) == nullptr) ++recent_counts_[0].old_departure_count;
}

void AdmissionController::record_delay(Duration delay, bool is_counted, Duration now) {
  const bool is_first = now - std::exchange(departure_time_, now) > mean_delay_lifetime;
  // The batches of a resumed stream depart together, with delays that differ widely from those of the others.
  const int smoothing_count =
      std::max(min_delay_smoothing_count, is_overloaded_ ? static_cast<int>(departures_per_second_ / 4) : 0);
  mean_delay_ += (delay - mean_delay_) / (is_first ? 1 : smoothing_count);
  if (!is_counted) return;
  ++period_.departure_count;
  if (now >= period_.start_time + interval) finish_period(now);
}

void AdmissionController::finish_period(Duration now) {
  const Period period = std::exchange(period_, {.start_time = now, .initial_waiting_count = waiting_count_});
  const double rate =
      static_cast<double>(period.departure_count) / to_fractional_seconds(now - period.start_time);
  departures_per_second_ = is_overloaded_ ? (departures_per_second_ + rate) / 2 : rate;
  queue_limit_ = std::max(min_queue_limit, static_cast<int64_t>(departures_per_second_ *
                                                                to_fractional_seconds(queue_limit_duration)));
  // By Little's law. The delays of the departed batches would show a growing queue only later.
  const bool is_standing = static_cast<double>(waiting_count_) > rate * to_fractional_seconds(target_delay) &&
                           waiting_count_ >= period.initial_waiting_count;
  standing_period_count_ = is_standing ? standing_period_count_ + 1 : 0;
  is_overloaded_ =
      now < denial_time_ + min_overload_duration || standing_period_count_ >= min_standing_period_count;
}

size_t AdmissionController::compute_member_limit() const {
  return std::max(min_member_limit,
                  static_cast<size_t>(queue_limit_) / std::max<size_t>(waiting_member_count_, 1));
}

bool AdmissionController::has_share(const Account& account) const {
  return account.virtual_time_ < virtual_time_ && account.waiting_count_ < compute_member_limit();
}

// Old tickets count only as far as old ones depart. The others wait for a limit of their own member, and must
// not keep other members paused. Neither must a client that leaves its reservations unused.
bool AdmissionController::has_capacity(const Account& account, Duration now) {
  find_counts(now / interval);
  const auto& [latest, previous] = recent_counts_;
  const int64_t recent_count = latest.ticket_count + previous.ticket_count;
  const int64_t old_count = std::min(static_cast<int64_t>(waiting_count_) - recent_count,
                                     latest.old_departure_count + previous.old_departure_count);
  return recent_count + old_count + latest.reservation_count + previous.reservation_count < queue_limit_ &&
         std::cmp_less(account.waiting_count_, queue_limit_);
}

// Only admissions and departures update is_overloaded_, and both may have ended.
bool AdmissionController::is_overloaded(Duration now) const {
  if (!is_overloaded_) return false;
  const std::scoped_lock lock(mutex_);
  return now < std::max(period_.start_time, denial_time_) + min_overload_duration;
}

bool AdmissionController::admits_member(const Account& account, Duration now) {
  if (!is_overloaded_) return true;
  const std::scoped_lock lock(mutex_);
  if (has_share(account)) return true;
  if (now < denial_time_ + max_denial_interval || !has_capacity(account, now)) return false;
  virtual_time_ = std::max(virtual_time_, account.virtual_time_);
  return true;
}

double AdmissionController::get_queue_ratio(const Account& account) const {
  const std::scoped_lock lock(mutex_);
  return static_cast<double>(account.waiting_count_) / static_cast<double>(compute_member_limit());
}

std::optional<size_t> AdmissionController::select_account(std::span<const Account* const> accounts,
                                                          Duration now) {
  const std::scoped_lock lock(mutex_);
  paused_member_count_ = std::max<size_t>(accounts.size(), 1);
  std::optional<size_t> selected_index;
  for (size_t index = 0; index < accounts.size(); ++index) {
    const Account& account = *accounts[index];
    if ((!selected_index || account.virtual_time_ < accounts[*selected_index]->virtual_time_) &&
        has_capacity(account, now))
      selected_index = index;
  }
  if (selected_index) {
    virtual_time_ = std::max(virtual_time_, accounts[*selected_index]->virtual_time_);
  } else {
    is_overloaded_ = true;
    denial_time_ = now;
  }
  return selected_index;
}

Duration AdmissionController::get_queue_delay(Duration now) const {
  const std::scoped_lock lock(mutex_);
  return now - departure_time_ > mean_delay_lifetime ? Duration() : mean_delay_;
}

}  // namespace lemark
