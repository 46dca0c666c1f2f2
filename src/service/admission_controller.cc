#include "service/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/error.h"

namespace lemark {
namespace {

// The first period after a stall always has long delays.
constexpr int min_standing_period_count = 2;
// In this time, a member's admitted fraction changes by the factor e. It spans several commits, which empty
// the queue.
constexpr double fraction_adjustment_seconds = 0.3;
// What a client is assumed to send when its retry delay ends.
constexpr double batches_per_retry = 2;
// In batches.
constexpr int delay_smoothing_count = 16;

double to_fractional_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, Account* account, Duration arrival_time)
    : controller_(controller), account_(account), arrival_time_(arrival_time) {
  if (account_ == nullptr) return;
  const std::scoped_lock lock(controller_.mutex_);
  controller_.add_waiting_batch(*account_, arrival_time);
}

void AdmissionController::Ticket::record_departure(Duration now) {
  if (!is_waiting_.exchange(false)) return;
  const Duration delay = std::max(now - arrival_time_, Duration());
  queue_delay_ = delay;
  const std::scoped_lock lock(controller_.mutex_);
  if (account_ != nullptr) controller_.remove_waiting_batch(*account_);
  controller_.record_delay(delay, account_ != nullptr, now);
}

void AdmissionController::Ticket::leave_queue() {
  if (!is_waiting_.exchange(false) || account_ == nullptr) return;
  const std::scoped_lock lock(controller_.mutex_);
  controller_.remove_waiting_batch(*account_);
}

// What was measured before an idle time says nothing about the new load.
void AdmissionController::reset_limit_if_idle(Duration now) {
  if (waiting_count_ > 0 || now <= period_.start_time + 2 * interval) return;
  period_ = {.start_time = now};
  standing_period_count_ = 0;
  is_limiting_ = false;
}

void AdmissionController::add_waiting_batch(Account& account, Duration now) {
  reset_limit_if_idle(now);
  ++waiting_count_;
  if (account.waiting_count_++ == 0) ++waiting_member_count_;
}

void AdmissionController::remove_waiting_batch(Account& account) {
  LEMARK_CHECK(account.waiting_count_ > 0 && account.waiting_count_ <= waiting_count_,
               "a member has {} of {} waiting batches", account.waiting_count_, waiting_count_);
  --waiting_count_;
  if (--account.waiting_count_ == 0) --waiting_member_count_;
}

void AdmissionController::record_delay(Duration delay, bool is_counted, Duration now) {
  const bool is_first = now - std::exchange(departure_time_, now) > max_retry_delay;
  mean_delay_ += (delay - mean_delay_) / (is_first ? 1 : delay_smoothing_count);
  if (!is_counted) return;
  ++period_.departure_count;
  if (now >= period_.start_time + interval) finish_period(now);
}

void AdmissionController::finish_period(Duration now) {
  const Period period = std::exchange(period_, {.start_time = now, .initial_waiting_count = waiting_count_});
  const double rate =
      static_cast<double>(period.departure_count) / to_fractional_seconds(now - period.start_time);
  departures_per_second_ = is_limiting_ ? (departures_per_second_ + rate) / 2 : rate;
  // By Little's law. The delays of the departed batches would show a growing queue only later.
  const bool is_standing = static_cast<double>(waiting_count_) > rate * to_fractional_seconds(target_delay) &&
                           waiting_count_ >= period.initial_waiting_count;
  standing_period_count_ = is_standing ? standing_period_count_ + 1 : 0;
  is_limiting_ = period.has_refusal || standing_period_count_ >= min_standing_period_count;
}

bool AdmissionController::Account::rank_request(Duration age, bool exceeds_limit, Duration now) {
  const double exponent =
      to_fractional_seconds(std::max(now - std::exchange(request_time_, now), Duration())) /
      fraction_adjustment_seconds;
  const auto sample_count = static_cast<double>(recent_ages_.size());
  // The queue may have been short for all of a long pause.
  const double factor =
      std::exp(exceeds_limit && exponent < 1 ? -exponent : std::min(exponent, sample_count));
  admitted_fraction_ = std::clamp(admitted_fraction_ * factor, 1 / sample_count, 1.0);
  recent_ages_[request_count_++ % recent_ages_.size()] = age;
  const auto older_count = std::ranges::count_if(recent_ages_, [age](Duration other) { return other > age; });
  return static_cast<double>(older_count) < admitted_fraction_ * sample_count;
}

std::optional<Duration> AdmissionController::find_retry_delay(Account& account,
                                                              const std::function<Duration()>& get_age,
                                                              Duration now) {
  const std::scoped_lock lock(mutex_);
  reset_limit_if_idle(now);
  if (!is_limiting_) return std::nullopt;
  const double member_rate =
      departures_per_second_ / static_cast<double>(std::max<size_t>(waiting_member_count_, 1));
  const double limit = std::max<double>(min_member_limit, member_rate * to_fractional_seconds(target_delay));
  const auto waiting_count = static_cast<double>(account.waiting_count_);
  if (account.rank_request(get_age(), waiting_count >= limit, now) && waiting_count < 2 * limit)
    return std::nullopt;
  period_.has_refusal = true;
  const auto compute_drain_time = [&](double batch_count) {
    return std::chrono::round<Duration>(std::chrono::duration<double>(
        std::min(batch_count / member_rate, to_fractional_seconds(max_retry_delay))));
  };
  // The first client returns when the member's queue is half empty, so that its share is not left unused. The
  // others follow at the rate at which it drains.
  const Duration first_time = now + std::max(min_retry_delay, compute_drain_time(waiting_count / 2));
  account.retry_time_ = std::clamp(account.retry_time_ + compute_drain_time(batches_per_retry), first_time,
                                   now + max_retry_delay);
  last_retry_time_ = std::max(last_retry_time_.load(), account.retry_time_);
  return account.retry_time_ - now;
}

Duration AdmissionController::get_queue_delay(Duration now) const {
  const std::scoped_lock lock(mutex_);
  return now - departure_time_ > max_retry_delay ? Duration() : mean_delay_;
}

}  // namespace lemark
