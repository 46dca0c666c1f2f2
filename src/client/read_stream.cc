#include "client/read_stream.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

// Each answer moves the smoothed latency by this fraction of its difference.
constexpr int latency_smoothing_divisor = 16;
// An attempt's timeout is at least this multiple of the smoothed latency.
constexpr int latency_timeout_factor = 3;
// Bounds the time for which a replica that answers slowly on purpose can hold an attempt.
constexpr Duration max_read_latency_sample = std::chrono::seconds(1);
constexpr Duration scan_interval_per_query = std::chrono::microseconds(50);
constexpr double min_window_query_count = 2;
// Per answer. Under overload, about one query in nine is then refused.
constexpr double query_window_growth = 1.0 / 8;

}  // namespace

ReadStream::ReadStream(Connections& connections, ReplicaId replica, std::function<void()> handle_progress)
    : StreamCall(connections, replica), handle_progress_(std::move(handle_progress)) {}

void ReadStream::send_attempts(std::vector<ReadAttempt> attempts, bool has_other_replica) {
  const TimePoint now = Clock::now();
  if (open_queries_.empty()) {
    smoothed_latency_ = {};  // That of an earlier backlog says nothing about an idle stream.
    silence_start_time_ = now;
  }
  const Duration download_allowance = connections_.get_download_allowance(
      (open_queries_.size() + attempts.size()) * max_expected_receipt_bytes);
  v1::ReadRequest request;
  request.set_first_query_id(next_query_id_);
  for (ReadAttempt& attempt : attempts) {
    *request.add_queries() = to_read_proto(attempt.query);
    const Duration timeout = std::max(attempt.timeout, latency_timeout_factor * smoothed_latency_);
    open_queries_[next_query_id_++] = {now, std::min(attempt.deadline, now + timeout),
                                       std::min(attempt.deadline, now + timeout + download_allowance),
                                       has_other_replica ? std::optional(timeout) : std::nullopt,
                                       std::move(attempt.handle_answer)};
    if (attempt.handle_send) attempt.handle_send(replica_);
  }
  send_proto(request);
}

bool ReadStream::expire_attempts(TimePoint now, bool is_failing) {
  if (now < next_scan_time_ && !is_failing && !open_queries_.empty()) return true;
  next_scan_time_ = now + scan_interval_per_query * std::ssize(open_queries_);
  std::vector<decltype(OpenQuery::handle_answer)> handlers;
  bool has_attempt = false;
  const bool has_download = should_await_download(now);
  for (auto entry = open_queries_.lower_bound(first_attempt_id_); entry != open_queries_.end(); ++entry) {
    auto& [id, query] = *entry;
    const bool is_silent =
        query.max_silence && (is_failing || now - silence_start_time_ >= *query.max_silence);
    const bool is_expired =
        has_download ? now >= query.download_deadline : now >= query.deadline || is_silent;
    if (is_expired && !std::exchange(query.is_overdue, true)) handlers.push_back(query.handle_answer);
    has_attempt = has_attempt || !query.is_overdue;
    if (!has_attempt) first_attempt_id_ = id + 1;
  }
  for (const auto& handle_answer : handlers) {
    handle_answer(replica_, attribute_error(replica_, Error(ErrorCode::unavailable, "the read timed out")));
  }
  return has_attempt;
}

void ReadStream::handle_response(const v1::ReadResponse& response) {
  if (!response.answers().empty()) silence_start_time_ = Clock::now();
  for (const v1::ReadResponse::Answer& answer : response.answers()) accept_answer(answer);
  handle_progress_();
}

void ReadStream::accept_answer(const v1::ReadResponse::Answer& message) {
  const auto query = open_queries_.extract(message.query_id());
  if (!query) {
    bad_answer_error_ = create_bad_answer_error(
        replica_,
        Error(ErrorCode::invalid_argument, fmt::format("query {} is not open", message.query_id())));
    return cancel_stream();
  }
  if (!message.has_failure()) {
    const auto latency = std::chrono::duration_cast<Duration>(Clock::now() - query.mapped().send_time);
    smoothed_latency_ +=
        (std::min(latency, max_read_latency_sample) - smoothed_latency_) / latency_smoothing_divisor;
  }
  const auto& handle_answer = query.mapped().handle_answer;
  Result<ReadAnswer> answer = capture_error([&] { return from_proto(message); });
  if (const auto* error = std::get_if<Error>(&answer)) {
    return handle_answer(replica_, create_bad_answer_error(replica_, *error));
  }
  auto& value = std::get<ReadAnswer>(answer);
  const auto* error = std::get_if<Error>(&value);
  update_window(error != nullptr && error->get_code() == ErrorCode::overloaded);
  if (error != nullptr) value = attribute_error(replica_, *error);
  handle_answer(replica_, std::move(value));
}

size_t ReadStream::get_free_query_count() const {
  const auto window_count = Clock::now() < resume_time_ ? 0 : static_cast<size_t>(window_query_count_);
  return window_count - std::min(window_count, open_queries_.size());
}

void ReadStream::update_window(bool is_refusal) {
  if (!is_refusal) {
    window_query_count_ = std::min<double>(window_query_count_ + query_window_growth, max_open_query_count);
    if (window_query_count_ >= min_window_query_count + 1) pause_backoff_.reset_delay();
    return;
  }
  const TimePoint now = Clock::now();
  connections_.get_context().get_tracker().record_overload(now);
  // A refused query is not replaced, so the window falls within one round trip to what the replica answers.
  const double query_count = std::min(window_query_count_ - 1, static_cast<double>(open_queries_.size()));
  window_query_count_ = std::max(query_count, min_window_query_count);
  if (query_count < min_window_query_count && now >= resume_time_)
    resume_time_ = now + pause_backoff_.take_delay();
}

void ReadStream::handle_end(const Error& error) {
  for (const auto& [id, query] : std::exchange(open_queries_, {})) {
    if (!query.is_overdue) query.handle_answer(replica_, bad_answer_error_.value_or(error));
  }
  handle_progress_();
}

}  // namespace lemark
