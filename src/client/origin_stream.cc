#include "client/origin_stream.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t probe_request_id = 0;
// In between, the interval is this fraction of the client's wait, so that a backlog causes few wakeups.
constexpr Duration min_check_interval = 5ms;
constexpr Duration max_check_interval = 30ms;
constexpr int check_interval_divisor = 16;
// It grows with each failed replica, since a backlog of handshakes may be the cause.
constexpr Duration probe_timeout = 1s;
// A batch extends the answer timeout by 1 us for this many bytes.
constexpr size_t bytes_per_microsecond = 16;
// Allows for the whole leaf that the receipt of a replay has.
constexpr size_t expected_leaf_bytes = 512;

}  // namespace

OriginStream::OriginStream(Connections& connections, Handlers handlers)
    : connections_(connections),
      tracker_(connections.get_context().get_tracker()),
      handlers_(std::move(handlers)),
      bypass_(tracker_),
      reconnect_backoff_(4ms, 250ms) {}

void OriginStream::maintain_stream(TimePoint now) {
  if (stream_ && !is_draining_ && now < next_check_time_) return;
  next_check_time_ = now + min_check_interval / 2;
  connections_.track_replicas(now);
  if (is_uploading(now) || is_downloading(now)) {
    silence_start_time_ = now;
    return close_candidate();
  }
  if (bypass_.check_progress(last_replica_, now)) close_stream();
  if (stream_) check_stream(now);
  if (is_searching_) tracker_.request_polls(bypass_.get_wait_time());
  if (!stream_) open_stream(now);
}

// The answers and the status polls wait behind the upload, so their absence shows no failure.
bool OriginStream::is_uploading(TimePoint now) const {
  if (!is_ready_ || unanswered_count_ == 0 || !stream_->get_upload_progress().is_active(now)) return false;
  const size_t message_bytes = std::min(sent_bytes_, max_unanswered_batch_bytes_ + submit_group_bytes);
  return now - wait_start_time_ < std::chrono::milliseconds(message_bytes / min_link_bytes_per_millisecond);
}

bool OriginStream::is_downloading(TimePoint now) const {
  return is_ready_ && unanswered_count_ > 0 && stream_->should_await_download(now) &&
         now - wait_start_time_ < connections_.get_download_allowance(expected_response_bytes_);
}

void OriginStream::open_stream(TimePoint now) {
  if (const Term term = tracker_.get_majority_term(); std::exchange(failure_term_, term) != term) {
    failed_replicas_ = 0;
  }
  const ReplicaSet bypassed_replicas = bypass_.get_bypassed_replicas();
  const ReplicaId replica =
      tracker_.find_nearest_replica(connections_.get_spread_index(), bypassed_replicas, now);
  if (now < reconnect_time_ && (replica == no_replica || contains_replica(failed_replicas_, replica))) return;
  last_replica_ = replica != no_replica ? replica : tracker_.select_replica(bypassed_replicas, now);
  stream_ = start_stream(last_replica_, has_had_answer_);
  unanswered_count_ = 1;
  silence_start_time_ = now;
}

std::shared_ptr<SubmitStream> OriginStream::start_stream(ReplicaId replica, bool is_failover) {
  configuration_number_ = connections_.get_context().get_configuration()->number;
  const auto is_candidate = [this, number = ++stream_count_] {
    return candidate_ && number == stream_count_;
  };
  const auto on_response = [this, is_candidate](const v1::SubmitResponse& response) {
    if (!is_candidate()) return handle_response(response);
    handle_candidate_result(!response.has_error());
  };
  const auto on_failure = [this, is_candidate](const Error& error) {
    is_candidate() ? handle_candidate_result(false) : handle_stream_end(error);
  };
  auto stream =
      std::make_shared<SubmitStream>(connections_, replica, SubmitStream::Handlers{on_response, on_failure});
  stream->start_stream(is_failover);
  stream->send_request({.id = probe_request_id});
  return stream;
}

TimePoint OriginStream::get_next_check_time(TimePoint now) const {
  const TimePoint earliest_time = now + std::clamp(bypass_.get_wait_time() / check_interval_divisor,
                                                   min_check_interval, max_check_interval);
  if (!is_ready_ || candidate_ || is_searching_) return earliest_time;
  const TimePoint silence_start_time = unanswered_count_ == 0 ? now : get_origin_silence_start();
  return std::clamp(silence_start_time + suspicion_timeout_, earliest_time, now + max_check_interval);
}

TimePoint OriginStream::get_origin_silence_start() const {
  return std::max(silence_start_time_, tracker_.get_receipt_time(last_replica_));
}

void OriginStream::check_stream(TimePoint now) {
  answer_timeout_ =
      tracker_.get_answer_timeout(now) + Duration(max_unanswered_batch_bytes_ / bytes_per_microsecond);
  suspicion_timeout_ = tracker_.get_suspicion_timeout(now);
  if (unanswered_count_ > 0) {
    const auto silence = now - get_origin_silence_start();
    if (silence >= suspicion_timeout_) tracker_.request_polls(silence);
  }
  if (!is_ready_ && stream_->has_started() &&
      now - silence_start_time_ >=
          probe_timeout * (1 + 2 * std::popcount(failed_replicas_)) + answer_timeout_) {
    handle_failure(attribute_error(last_replica_, Error(ErrorCode::unavailable, "no response")));
  } else {
    check_origin(now);
  }
}

void OriginStream::check_origin(TimePoint now) {
  const bool is_overdue = unanswered_count_ > 0 && now - silence_start_time_ >= answer_timeout_;
  // If the next origin is as slow, the cause is elsewhere.
  if (is_ready_ && is_overdue && !has_left_slow_origin_)
    tracker_.record_delay(last_replica_, silence_start_time_, now);
  const ReplicaId nearest =
      tracker_.find_nearest_replica(connections_.get_spread_index(), bypass_.get_bypassed_replicas(), now);
  if (nearest == no_replica || (nearest == last_replica_ && stream_->has_own_connection()))
    return close_candidate();
  const bool is_failing = tracker_.is_failing(last_replica_, connections_.get_spread_index(), now);
  if (!is_failing && (is_overdue || !is_ready_)) return close_candidate();
  if (!is_ready_) return close_stream();

  if (!candidate_ || candidate_->get_replica() != nearest) {
    close_candidate();
    if (!is_failing && !tracker_.reserve_move(now)) return;
    candidate_ = start_stream(nearest, is_failing);
  }
  is_draining_ = is_failing || is_candidate_ready_;
  if (!is_candidate_ready_ || (!is_failing && unanswered_count_ > 0)) return;
  has_left_slow_origin_ |= is_overdue && tracker_.is_suspended(last_replica_, now);
  auto candidate = std::exchange(candidate_, nullptr);
  if (!is_failing && !connections_.is_polling()) stream_->release_connection();
  close_stream();
  stream_ = std::move(candidate);
  last_replica_ = nearest;
  is_ready_ = true;
  handlers_.on_ready();
}

void OriginStream::handle_candidate_result(bool is_accepted) {
  const TimePoint now = Clock::now();
  is_candidate_ready_ = is_accepted;
  if (!is_accepted) {
    tracker_.record_refusal(candidate_->get_replica(), now);
    close_candidate();
  }
  check_origin(now);
}

void OriginStream::send_batch(SubmitStream::Request request) {
  if (unanswered_count_++ == 0) {
    silence_start_time_ = wait_start_time_ = Clock::now();
    max_unanswered_batch_bytes_ = sent_bytes_ = expected_response_bytes_ = 0;
  }
  sent_bytes_ += request.batch->encoded.size();
  expected_response_bytes_ += max_expected_receipt_bytes + request.batch->items.size() * expected_leaf_bytes;
  max_unanswered_batch_bytes_ = std::max(max_unanswered_batch_bytes_, request.batch->encoded.size());
  stream_->send_request(std::move(request));
}

std::optional<FormatVersion> OriginStream::find_format_version() {
  if (format_version_ >= format_version_4) return format_version_4;
  const std::optional<FormatVersion> version = tracker_.confirm_format_version(last_replica_);
  if (!version) tracker_.request_polls(bypass_.get_wait_time());
  return version;
}

void OriginStream::record_latency(Duration latency) {
  tracker_.record_receipt(last_replica_, latency, silence_start_time_);
}

std::string OriginStream::describe_failure() const {
  if (!failure_message_.empty() || last_replica_ == no_replica) return failure_message_;
  return "no response from " + format_replica_name(last_replica_);
}

void OriginStream::close_candidate() {
  if (candidate_) std::exchange(candidate_, nullptr)->abandon_stream();
  is_candidate_ready_ = is_draining_ = false;
}

void OriginStream::close_stream() {
  close_candidate();
  if (stream_) std::exchange(stream_, nullptr)->abandon_stream();
  is_ready_ = false;
  unanswered_count_ = 0;
}

void OriginStream::handle_response(const v1::SubmitResponse& response) {
  const ReplicaId replica = last_replica_;
  format_version_ = std::max(response.format_version(), initial_format_version);
  if (format_version_ < format_version_4) tracker_.record_format_version(replica, format_version_);
  if (response.is_final()) {
    silence_start_time_ = Clock::now();
    if (!response.has_error()) wait_start_time_ = silence_start_time_;
    if (unanswered_count_ > 0) --unanswered_count_;
  }
  try {
    SubmitUpdate update = from_proto(response);
    if (update.error) update.error = attribute_error(replica, *update.error);
    if (update.error && retry_refusal(*update.error)) return;
    if (response.request_id() == probe_request_id) return handle_probe_update(update);
    if (!is_ready_) throw_error(ErrorCode::invalid_argument, "response to a request that was not sent");
    const std::optional<Error> error = update.error;
    handlers_.on_update(
        response.request_id(), std::move(update),
        {std::chrono::milliseconds(response.error().retry_delay_ms()), Duration(response.queue_delay_us())});
    if (!error && response.is_final()) {
      reconnect_backoff_.reset_delay();
      has_had_answer_ = true;
      has_left_slow_origin_ = has_reconnected_ = false;
      failed_replicas_ = 0;
      failure_message_.clear();
    } else if (error && error->get_code() == ErrorCode::not_leader) {
      handle_failure(*error);
    }
  } catch (const Error& error) {
    connections_.refresh_configurations(replica);  // The certificate may name a new configuration.
    bypass_.bypass_replica(replica, Clock::now());
    handle_failure(create_bad_answer_error(replica, error));
  }
}

void OriginStream::handle_probe_update(const SubmitUpdate& update) {
  if (is_ready_) throw_error(ErrorCode::invalid_argument, "second response to a probe");
  if (update.error) return handle_failure(*update.error);
  is_ready_ = true;
  is_searching_ = false;
  handlers_.on_ready();
}

bool OriginStream::retry_refusal(const Error& error) {
  if (is_retryable(error) || !bypass_.retry_refusal(last_replica_)) return false;
  failure_message_ = error.what();
  close_stream();
  return true;
}

// The reset of a working connection says nothing about its replica, so the client connects again at once.
void OriginStream::handle_stream_end(const Error& error) {
  if (retry_refusal(error)) return;
  tracker_.postpone_moves(Clock::now());
  if (std::exchange(has_reconnected_, true)) return handle_failure(error);
  failure_message_ = error.what();
  close_stream();
  handlers_.on_failure(error);
}

void OriginStream::handle_failure(const Error& error) {
  const TimePoint now = Clock::now();
  tracker_.record_refusal(last_replica_, now);
  // After a single not_leader, the next replica usually accepts.
  is_searching_ = failed_replicas_ != 0 || error.get_code() != ErrorCode::not_leader;
  failed_replicas_ |= to_replica_set(last_replica_);
  failure_message_ = error.what();
  close_stream();
  reconnect_time_ = now + reconnect_backoff_.take_delay();
  handlers_.on_failure(error);
}

}  // namespace lemark
