#include "server/stream_admission.h"

#include <algorithm>

#include "common/clock.h"
#include "server/request_parsing.h"
#include "service/refusals.h"

namespace lemark {
namespace {

// Longer than a client's pause after a refusal.
constexpr Duration predecessor_check_duration = 2 * AdmissionController::max_retry_delay;

std::optional<BatchPosition> peek_request_position(const v1::SubmitRequest& request) {
  if (!request.has_age_ms() || request.uncompressed_size() != 0) return std::nullopt;
  return peek_batch_position(to_byte_view(request.batch()));
}

// A client without age_ms has still signed a created_at, which precedes the payload of an uncompressed batch.
Duration estimate_request_age(const v1::SubmitRequest& request) {
  const Duration stated_age = std::chrono::milliseconds(request.age_ms());
  const auto created_at =
      request.uncompressed_size() == 0 ? peek_created_at(to_byte_view(request.batch())) : std::nullopt;
  const Timestamp now = get_current_timestamp();
  return std::max(stated_age, Duration(now - std::min(now, created_at.value_or(now))));
}

}  // namespace

bool leaves_stream_gap(const SubmitUpdate& update) {
  if (!update.error)
    return std::ranges::count(update.skipped_transfers, SkipReason::out_of_order, &SkippedTransfer::reason) >
           0;
  return update.error->get_code() == ErrorCode::overloaded ||
         update.error->get_code() == ErrorCode::unavailable;
}

std::optional<Duration> StreamAdmission::find_retry_delay(const v1::SubmitRequest& request, bool is_refusable,
                                                          Duration now) {
  if (request.has_age_ms() && now < retry_time_) return retry_time_ - now;
  if (!is_refusable) return std::nullopt;
  const std::optional<Duration> retry_delay = controller_.find_retry_delay(
      account_, [&] { return estimate_request_age(request); }, now);
  if (retry_delay) retry_time_ = now + *retry_delay;
  return retry_delay;
}

std::optional<SubmitUpdate> StreamAdmission::find_order_refusal(const v1::SubmitRequest& request,
                                                                Duration now) {
  if (!refused_range_ || now < retry_time_) return std::nullopt;
  const std::optional<BatchPosition> batch = peek_request_position(request);
  if (!batch) return std::nullopt;
  const auto [stream_id, sequence, follows_previous] = batch->position;
  RefusedRange& range = *refused_range_;
  if (!follows_previous || stream_id != range.stream_id || sequence <= range.first_sequence ||
      sequence - 1 > range.last_sequence)
    return std::nullopt;
  range.last_sequence = std::max(range.last_sequence, sequence);
  return create_out_of_order_refusal(batch->transfer_count);
}

void StreamAdmission::record_refusal(const v1::SubmitRequest& request) {
  const std::optional<BatchPosition> batch = peek_request_position(request);
  if (!batch) return;
  const StreamPosition& position = batch->position;
  if (!refused_range_ || refused_range_->stream_id != position.stream_id)
    refused_range_ = RefusedRange{position.stream_id, position.sequence, position.sequence};
  refused_range_->first_sequence = std::min(refused_range_->first_sequence, position.sequence);
  refused_range_->last_sequence = std::max(refused_range_->last_sequence, position.sequence);
}

void StreamAdmission::record_admission(const v1::SubmitRequest& request) {
  if (!refused_range_) return;
  const std::optional<BatchPosition> batch = peek_request_position(request);
  // A compressed batch may be any of the refused ones.
  if (!batch || batch->position.stream_id != refused_range_->stream_id ||
      batch->position.sequence >= refused_range_->last_sequence) {
    refused_range_.reset();
  } else {
    refused_range_->first_sequence = std::max(refused_range_->first_sequence, batch->position.sequence + 1);
  }
}

void StreamAdmission::record_update(const SubmitUpdate& update, Duration now) {
  if (leaves_stream_gap(update)) predecessor_check_deadline_ = now + predecessor_check_duration;
}

}  // namespace lemark
