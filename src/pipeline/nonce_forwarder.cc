#include "pipeline/nonce_forwarder.h"

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A message can be lost, or arrive during a handover.
constexpr int min_nonce_send_count = 3;

}  // namespace

void NonceForwarder::append_nonce(const Cause& cause, const ForwardedNonce& nonce, Duration& next_time) {
  if (runtime_.get_time() < next_time) return;
  next_time = runtime_.get_time() + runtime_.options.election_timeout * timeouts::min_nonce_interval;
  proposer_.append_nonce(nonce.requester, nonce.nonce, cause);
}

void NonceForwarder::handle_message(const Cause& cause, const NonceRequest& message) {
  const ForwardedNonce nonce{cause.sender, message.nonce};
  if (consensus_.is_leader()) return append_nonce(cause, nonce, next_request_times_.at(cause.sender));
  const ReplicaId leader = leader_monitor_.get_leader();
  if (timed_nonce_ || leader == no_replica || leader == cause.sender ||
      runtime_.status.log.format_version < ForwardedNonce::min_version)
    return;
  log_.forward_nonce(cause);
  timed_nonce_ = {nonce, leader};
  timer_.reset_timer();
}

void NonceForwarder::handle_message(const Cause& cause, const ForwardedNonce& message) {
  if (message.requester >= max_replica_count)
    throw_error(ErrorCode::invalid_argument, "requester {} is no replica ID", message.requester);
  if (consensus_.is_leader()) append_nonce(cause, message, next_copy_times_.at(cause.sender));
}

void NonceForwarder::handle_frame(const Frame& frame, std::span<const SharedBatch> /*batches*/,
                                  const FrameSummary& /*summary*/) {
  if (!timed_nonce_ || frame.control_entries.empty()) return;
  const Bytes body = encode_nonce_entry(timed_nonce_->message.requester, timed_nonce_->message.nonce);
  const auto is_timed = [&](const ControlEntry& entry) {
    return entry.kind == EntryKind::nonce && entry.body == body;
  };
  if (std::ranges::any_of(frame.control_entries, is_timed)) timed_nonce_.reset();
}

// A replica that lacks committed entries may find its nonce among them.
void NonceForwarder::broadcast_own_nonce(ReplicaId leader) {
  const Duration now = runtime_.get_time();
  const bool is_waiting = consensus_.has_nonce() && consensus_.get_nonce_index() == 0 && leader != no_replica;
  if (is_waiting) {
    if (now < next_broadcast_time_ || log_.get_highest_certified_id() > consensus_.get_last_id()) return;
    messenger_.broadcast_message(NonceRequest{consensus_.get_nonce()});
  }
  next_broadcast_time_ = now + runtime_.options.election_timeout * timeouts::nonce_forward_interval;
}

void NonceForwarder::forward_timed_nonce() {
  const Duration election_timeout = runtime_.options.election_timeout;
  if (runtime_.get_time() >= next_forward_time_) {
    next_forward_time_ = runtime_.get_time() + election_timeout * timeouts::nonce_forward_interval;
    ++timed_nonce_->send_count;
    messenger_.send_message(timed_nonce_->leader, timed_nonce_->message);
  }
  if (timed_nonce_->send_count >= min_nonce_send_count &&
      timer_.get_duration() > election_timeout * timeouts::nonce_complaint)
    leader_monitor_.send_complaint();
}

void NonceForwarder::handle_tick() {
  const ReplicaId leader = leader_monitor_.get_leader();
  broadcast_own_nonce(leader);
  // A recovering or full follower would not see the entry, and its copies would only lengthen the log.
  const bool is_behind = consensus_.is_recovering() || !runtime_.status.disk.has_space_for_frames;
  if (timed_nonce_ && (is_behind || (leader != no_replica && leader != timed_nonce_->leader)))
    timed_nonce_.reset();
  timer_.advance_timer(timed_nonce_.has_value());
  if (timed_nonce_ && leader != no_replica) forward_timed_nonce();
}

}  // namespace lemark
