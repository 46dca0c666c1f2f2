#include "service/stream_admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/error.h"

namespace lemark {
namespace {

// Longer than a client's pause after a refusal.
constexpr Duration predecessor_check_duration = std::chrono::seconds(2);
constexpr Duration max_answer_margin = std::chrono::milliseconds(250);
// A client does not send a request again that times out sooner.
constexpr Duration min_reserved_timeout = std::chrono::milliseconds(5);
// In this time, oldest_fraction_ changes by the factor e. It spans several commits, which empty the queue.
constexpr std::chrono::duration<double> fraction_adjustment_time{0.3};

}  // namespace

bool leaves_stream_gap(const SubmitUpdate& update) {
  if (!update.error)
    return std::ranges::count(update.skipped_transfers, SkipReason::out_of_order, &SkippedTransfer::reason) >
           0;
  return update.error->get_code() == ErrorCode::overloaded ||
         update.error->get_code() == ErrorCode::unavailable;
}

Duration StreamAdmission::compute_deadline(Duration arrival_time, std::optional<Duration> timeout) {
  return timeout ? arrival_time + *timeout - std::min(*timeout / 4, max_answer_margin) : Duration::max();
}

StreamAdmission::Decision StreamAdmission::decide_request(Request& request, Duration now) {
  if (now >= turn_start_time_ + max_turn_duration) reservations_.clear();
  const bool has_waited = request.arrival_time < turn_start_time_;
  const bool is_in_turn = has_waited || !reservations_.empty();
  if (oldest_fraction_ < 1 && !controller_.is_overloaded(now)) oldest_fraction_ = 1;
  const bool is_selective = has_waited || oldest_fraction_ < 1;
  if (!is_in_turn && !is_selective && !refused_range_) return Decision::admitted;

  const std::optional<StreamPosition> position = request.find_position();
  if (follows_refusal(position)) {
    record_refusal(request);
    if (is_in_turn && request.deadline > now + min_reserved_timeout)
      reservations_.emplace_back(controller_, now);
    return Decision::out_of_order;
  }
  const Duration refusal_time =
      request.deadline == Duration::max() ? request.arrival_time + max_pause_duration : request.deadline;
  // Without a position, a refusal affects no other request.
  if (request.is_refusable &&
      ((has_waited && now >= refusal_time) || (is_selective && !position && !select_by_age(request)))) {
    record_refusal(request);
    return Decision::overloaded;
  }
  if (!has_waited && is_in_turn) reservations_.pop_front();
  if (position && is_in_turn) request.deadline = std::max(request.deadline, now + min_turn_timeout);
  record_admission(position);
  return Decision::admitted;
}

bool StreamAdmission::select_by_age(const Request& request) {
  const double queue_ratio = controller_.get_queue_ratio(account_);
  const Duration elapsed_time =
      request.arrival_time - std::exchange(fraction_update_time_, request.arrival_time);
  const double exponent = std::clamp(elapsed_time / fraction_adjustment_time, 0.0, 1.0);
  const auto sample_count = static_cast<double>(recent_ages_.size());
  oldest_fraction_ =
      std::clamp(oldest_fraction_ * std::exp(queue_ratio >= 1 ? -exponent : exponent), 1 / sample_count, 1.0);
  const Duration age = recent_ages_[age_count_++ % recent_ages_.size()] = request.get_age();
  const auto older_count = std::ranges::count_if(recent_ages_, [age](Duration other) { return other > age; });
  return static_cast<double>(older_count) < oldest_fraction_ * sample_count && queue_ratio < 2;
}

bool StreamAdmission::follows_refusal(const std::optional<StreamPosition>& position) const {
  return refused_range_ && position && position->follows_previous &&
         position->stream_id == refused_range_->stream_id &&
         position->sequence > refused_range_->first_sequence &&
         position->sequence - 1 <= refused_range_->last_sequence;
}

void StreamAdmission::record_refusal(const Request& request) {
  const std::optional<StreamPosition> position = request.find_position();
  if (!position) return;
  if (!refused_range_ || refused_range_->stream_id != position->stream_id)
    refused_range_ = RefusedRange{position->stream_id, position->sequence, position->sequence};
  refused_range_->first_sequence = std::min(refused_range_->first_sequence, position->sequence);
  refused_range_->last_sequence = std::max(refused_range_->last_sequence, position->sequence);
}

void StreamAdmission::record_admission(const std::optional<StreamPosition>& position) {
  if (!refused_range_) return;
  // A compressed batch, whose position is unknown, may be any of the refused ones.
  if (!position || position->stream_id != refused_range_->stream_id ||
      position->sequence >= refused_range_->last_sequence) {
    refused_range_.reset();
  } else {
    refused_range_->first_sequence = std::max(refused_range_->first_sequence, position->sequence + 1);
  }
}

bool StreamAdmission::try_pause_stream(Duration arrival_time, Duration now) {
  LEMARK_CHECK(!is_paused_, "a paused stream has read a message");
  const bool is_in_turn = std::exchange(is_turn_unused_, false) || arrival_time < turn_start_time_ ||
                          (!reservations_.empty() && now < turn_start_time_ + max_turn_duration);
  is_paused_ = !is_in_turn && !controller_.admits_member(account_, now);
  return is_paused_;
}

void StreamAdmission::start_turn(Duration now) {
  is_paused_ = false;
  is_turn_unused_ = true;
  turn_start_time_ = now;
  reservations_.clear();
}

void StreamAdmission::record_update(const SubmitUpdate& update, Duration now) {
  if (leaves_stream_gap(update)) predecessor_check_deadline_ = now + predecessor_check_duration;
}

}  // namespace lemark
