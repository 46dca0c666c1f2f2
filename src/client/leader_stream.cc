#include "client/leader_stream.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t probe_request_id = 0;
// After this long without a response, the client asks the other replicas who leads.
constexpr Duration suspicion_timeout = 100ms;
// After this long, it presumes that the connection is broken although the replica may still lead.
// The timeout doubles, since reconnecting only adds work if the cause is a backlog of TLS handshakes.
constexpr Duration initial_connection_timeout = 3s;
constexpr Duration max_connection_timeout = 24s;
constexpr Duration forwarding_probe_timeout = 1s;
// A busy client stays connected to every voter, so that a change of leader needs no TLS handshake.
constexpr uint64_t answers_per_connection_check = 32;
constexpr Duration max_connection_check_interval = 2s;

}  // namespace

LeaderStream::LeaderStream(Connections& connections, Handlers handlers)
    : connections_(connections),
      tracker_(connections.get_context().get_tracker()),
      handlers_(std::move(handlers)),
      forwarding_(connections),
      reconnect_backoff_(4ms, 250ms),
      connection_timeout_(initial_connection_timeout) {}

void LeaderStream::record_answer() {
  if (++answer_count_ % answers_per_connection_check != 0) return;
  const TimePoint now = Clock::now();
  if (now - std::exchange(connection_check_time_, now) < max_connection_check_interval)
    connections_.connect_next_voter();
}

void LeaderStream::maintain_stream(TimePoint now) {
  if (forwarding_.check_progress(now)) close_stream();
  if (stream_ && unanswered_count_ > 0) check_silence(now);
  if (is_searching_) connections_.poll_replicas(now);
  if (stream_) return;
  if (forwarding_.is_forwarding())
    return open_stream(tracker_.select_replica(forwarding_.get_bypassed_leader(), now));
  if (const Term term = tracker_.get_majority_term(); std::exchange(failure_term_, term) != term) {
    failed_replicas_ = 0;
  }
  const ReplicaId leader = tracker_.get_leader();
  const bool is_new_leader = leader != no_replica && !contains_replica(failed_replicas_, leader);
  if (is_new_leader || now >= reconnect_time_) {
    open_stream(leader != no_replica ? leader : tracker_.select_replica(no_replica, now));
  }
}

bool LeaderStream::is_responsive(TimePoint time) const {
  return is_ready_ && !is_searching_ && (unanswered_count_ == 0 || !is_suspect(time));
}

// Polls would add TLS handshakes to a backlog, and so prolong it.
bool LeaderStream::is_suspect(TimePoint time) const {
  return time - std::max(silence_start_time_, tracker_.get_receipt_time(stream_->get_replica())) >=
         suspicion_timeout;
}

void LeaderStream::check_silence(TimePoint now) {
  const auto silence = now - silence_start_time_;
  if (is_ready_ && silence < suspicion_timeout) return;
  if (is_suspect(now)) connections_.poll_replicas(now);
  const ReplicaId replica = stream_->get_replica();
  const ReplicaId leader = tracker_.get_leader();
  if (forwarding_.is_forwarding()) {
    if (!is_ready_ && silence >= forwarding_probe_timeout)
      handle_failure(attribute_error(replica, Error(ErrorCode::unavailable, "no response")));
  } else if (leader != no_replica && leader != replica) {
    close_stream();
  } else if (silence >= connection_timeout_) {
    connection_timeout_ = std::min(2 * connection_timeout_, max_connection_timeout);
    connections_.reset_channel(replica);
    handle_failure(attribute_error(replica, Error(ErrorCode::unavailable, "no response")));
  }
}

void LeaderStream::send_batch(SubmitStream::Request request) {
  if (unanswered_count_++ == 0) silence_start_time_ = Clock::now();
  stream_->send_request(std::move(request));
}

std::string LeaderStream::describe_failure() const {
  return failure_message_.empty() ? "no response from the leader" : failure_message_;
}

void LeaderStream::close_stream() {
  if (stream_) std::exchange(stream_, nullptr)->cancel_stream();
  is_ready_ = false;
  unanswered_count_ = 0;
}

void LeaderStream::open_stream(ReplicaId replica) {
  configuration_number_ = connections_.get_context().get_configuration()->number;
  stream_ = std::make_shared<SubmitStream>(
      connections_, replica, forwarding_.is_forwarding(),
      SubmitStream::Handlers{[this](const v1::SubmitResponse& response) { handle_response(response); },
                             [this](const Error& error) {
                               if (!retry_refusal(error)) handle_failure(error);
                             }});
  stream_->start_stream();
  send_batch({probe_request_id});
}

void LeaderStream::handle_response(const v1::SubmitResponse& response) {
  const ReplicaId replica = stream_->get_replica();
  silence_start_time_ = Clock::now();
  format_version_ = std::max(response.format_version(), initial_format_version);
  if (response.is_final() && unanswered_count_ > 0) --unanswered_count_;
  try {
    SubmitUpdate update = from_proto(response);
    if (update.error) update.error = attribute_error(replica, *update.error);
    if (update.error && retry_refusal(*update.error)) return;
    if (response.request_id() == probe_request_id) return handle_probe_update(update);
    if (!is_ready_) throw_error(ErrorCode::invalid_argument, "response to a request that was not sent");
    const std::optional<Error> error = update.error;
    const ReplicaId leader_hint = update.leader_hint;
    const bool has_receipt = !update.receipts.empty();
    handlers_.on_update(response.request_id(), std::move(update));
    if (has_receipt) tracker_.record_receipt(replica, silence_start_time_);
    if (!error) {
      reconnect_backoff_.reset_delay();
      record_answer();
      connection_timeout_ = initial_connection_timeout;
      failed_replicas_ = 0;
      failure_message_.clear();
    } else if (error->get_code() == ErrorCode::not_leader) {
      tracker_.record_redirect(replica, leader_hint);
      handle_failure(*error);
    }
  } catch (const Error& error) {
    connections_.refresh_history(replica);  // The certificate may name a new configuration.
    tracker_.record_redirect(replica, no_replica);
    handle_failure(create_bad_answer_error(replica, error));
  }
}

void LeaderStream::handle_probe_update(const SubmitUpdate& update) {
  if (is_ready_) throw_error(ErrorCode::invalid_argument, "second response to a probe");
  if (update.error) {
    tracker_.record_redirect(stream_->get_replica(), update.leader_hint);
    return handle_failure(*update.error);
  }
  if (!forwarding_.is_forwarding()) tracker_.record_leader(stream_->get_replica());
  is_ready_ = true;
  is_searching_ = false;
  handlers_.on_ready();
}

bool LeaderStream::retry_refusal(const Error& error) {
  if (is_retryable(error) || !forwarding_.retry_refusal(stream_->get_replica())) return false;
  failure_message_ = error.what();
  close_stream();
  return true;
}

void LeaderStream::handle_failure(const Error& error) {
  forwarding_.record_failure();
  // The first redirect of a search usually names the leader, which saves connecting to every replica.
  is_searching_ = failed_replicas_ != 0 || error.get_code() != ErrorCode::not_leader;
  failed_replicas_ |= to_replica_set(stream_->get_replica());
  failure_message_ = error.what();
  close_stream();
  reconnect_time_ = Clock::now() + reconnect_backoff_.take_delay();
  handlers_.on_failure(error);
}

}  // namespace lemark
