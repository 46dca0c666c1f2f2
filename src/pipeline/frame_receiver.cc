// The subscription: choosing a source, acknowledging it, and noticing that it has stalled.

#include "pipeline/frame_receiver.h"

#include "pipeline/frame_window.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// The stall timeout doubles this many times before a leader that sends nothing is distrusted.
constexpr int max_stall_count = 2;
static_assert(max_unproductive_bytes >= max_window_bytes + max_frame_bytes,
              "the next frame can queue behind the whole window of an earlier subscription");

}  // namespace

bool FrameReceiver::is_current(const Cause& cause, uint64_t subscription_id) const {
  return cause.sender == subscription_.source && subscription_id == subscription_.id;
}

// Without a leader the relay is out of date, and may be selected again at once in another role.
bool FrameReceiver::is_subscribed_to_relay() const {
  const ReplicaId leader = leader_monitor_.get_leader();
  return subscription_.source == leader_monitor_.get_relay() && leader != no_replica &&
         subscription_.source != leader;
}

bool FrameReceiver::should_pause_replication() const {
  const SnapshotOptions& options = runtime_.options.snapshots;
  const bool is_far_behind = log_.get_highest_certified_id().index >= consensus_.get_last_id().index +
                                                                          options.catch_up_entry_count +
                                                                          options.interval_entry_count;
  return runtime_.status.fetch.is_replacing_log || log_writer_.get_required_snapshot_index() ||
         (is_far_behind && runtime_.status.fetch.is_awaiting_announcements);
}

ReplicaId FrameReceiver::select_source() const {
  if (consensus_.get_role() != Role::follower) return no_replica;
  if (should_pause_replication()) return no_replica;
  if (leader_monitor_.get_leader() != no_replica) {
    // A return to the relay would discard the part of the next frame that has arrived.
    const bool is_receiving_frame =
        !is_subscribed_to_relay() && subscription_.input_time > subscription_.wait_start_time;
    // Only the leader resolves a divergence, and a log that reaches the current term has none.
    const bool can_use_relay = leader_monitor_.get_relay() != no_replica &&
                               runtime_.get_time() >= relay_retry_time_ && !is_receiving_frame &&
                               consensus_.get_last_id().term == consensus_.get_term();
    if (can_use_relay) return leader_monitor_.get_relay();
    const ReplicaId catch_up_source = catch_up_router_.get_source();
    return catch_up_source != no_replica ? catch_up_source : leader_monitor_.get_leader();
  }
  // A subscription that precedes the successor's election saves a round trip before its first commit.
  if (!consensus_.is_recovering())
    return leader_monitor_.get_successor() == runtime_.get_self() ? no_replica
                                                                  : leader_monitor_.get_successor();
  const auto configuration = configurations_.get_latest();
  const std::vector<ReplicaRecord>& replicas = configuration->replicas;
  size_t offset = recovery_source_offset_ % replicas.size();
  if (replicas[offset].id == runtime_.get_self()) offset = (offset + 1) % replicas.size();
  return replicas[offset].id == runtime_.get_self() ? no_replica : replicas[offset].id;
}

void FrameReceiver::update_subscription() {
  const uint64_t abandoned_count = log_.get_abandoned_branch_count();
  if (std::exchange(abandoned_branch_count_, abandoned_count) != abandoned_count) cancel_subscription();
  const ReplicaId source = select_source();
  if (source == subscription_.source) return;
  cancel_subscription();
  const Duration now = runtime_.get_time();
  if (source == no_replica || now < next_subscription_time_) return;
  log_.drop_unsigned_tail();
  subscription_ = {.source = source,
                   .id = runtime_.environment.draw_random_number(),
                   .last_acknowledgement_time = now,
                   .start_time = now,
                   .last_idle_time = now};
  restart_frame_wait();
  const ReplicaId leader = leader_monitor_.get_leader();
  runtime_.environment.increment_counter(source == leader       ? "subscribed_to_leader"
                                         : leader == no_replica ? "subscribed_without_leader"
                                                                : "subscribed_to_relay");
  messenger_.send_message(
      source,
      Subscribe{subscription_.id, consensus_.get_terms().list_run_ends(consensus_.get_commit_id().index)});
}

void FrameReceiver::cancel_subscription() {
  if (subscription_.source == no_replica) return;
  messenger_.send_message(subscription_.source, Unsubscribe{subscription_.id});
  max_abandoned_bytes_.at(subscription_.source) = max_window_bytes;
  subscription_ = {};
}

void FrameReceiver::abandon_source() {
  const Duration now = runtime_.get_time();
  if (is_subscribed_to_relay()) {
    relay_retry_time_ = now + runtime_.options.election_timeout * timeouts::relay_retry_delay;
  } else {
    next_subscription_time_ = now + runtime_.options.heartbeat_interval / 4;
  }
  if (subscription_.source == catch_up_router_.get_source()) catch_up_router_.abandon_source();
  ++recovery_source_offset_;
  cancel_subscription();
}

void FrameReceiver::handle_message(const Cause& cause, const SubscriptionEnd& message) {
  if (is_current(cause, message.subscription_id)) abandon_source();
}

void FrameReceiver::handle_disconnect(ReplicaId peer) {
  if (peer == subscription_.source) abandon_source();
}

void FrameReceiver::acknowledge_frames() {
  subscription_.unacknowledged_bytes = 0;
  subscription_.unacknowledged_frame_count = 0;
  subscription_.last_acknowledgement_time = runtime_.get_time();
  messenger_.send_message(subscription_.source, Progress{subscription_.id, subscription_.appended_index});
}

// False while this replica is up to date, or is itself the cause of the delay.
bool FrameReceiver::is_waiting_for_source() const {
  if (subscription_.truncation) return false;
  if (const IncomingFrame* next = find_next_frame()) {
    return !try_accept_time(next->frame) || exceeds_uncommitted_limit(next->frame->header);
  }
  return leader_monitor_.get_leader() == no_replica ||
         leader_monitor_.get_leader_last_id() > consensus_.get_last_id();
}

bool FrameReceiver::is_backlogged() const {
  return subscription_.source != no_replica && runtime_.get_time() - subscription_.last_idle_time >
                                                   runtime_.options.heartbeat_interval * min_significant_lag;
}

// This subscription's frames queue behind it. The limit stops a source that only ever sends such frames.
void FrameReceiver::observe_stale_frame(ReplicaId sender, size_t byte_count) {
  uint64_t& remaining_bytes = max_abandoned_bytes_.at(sender);
  const uint64_t counted_bytes = std::min<uint64_t>(byte_count, remaining_bytes);
  remaining_bytes -= counted_bytes;
  status_.abandoned_bytes += counted_bytes;
  if (sender != subscription_.source) return;
  const Duration now = runtime_.get_time();
  if (now - subscription_.start_time < runtime_.options.election_timeout * timeouts::max_stale_frame_duration)
    subscription_.last_progress_time = now;
  observe_source_input(byte_count);
}

void FrameReceiver::observe_source_input(size_t byte_count) {
  subscription_.uncounted_input_bytes += byte_count;
  if (subscription_.uncounted_input_bytes < min_progress_bytes) return;
  subscription_.uncounted_input_bytes = 0;
  record_input_time(runtime_.get_time());
}

bool FrameReceiver::has_lost_frame() const {
  return !subscription_.frames.empty() && !subscription_.is_awaiting_blocks;
}

void FrameReceiver::restart_frame_wait() {
  subscription_.wait_start_time = subscription_.last_progress_time = runtime_.get_time();
  subscription_.wait_start_bytes = input_monitor_.get_received_bytes(subscription_.source);
}

// Input does not replace a lost frame. The limit stops a source that sends bytes and never completes a frame.
// It grows with stall_count_, because subscribing again adds to the queue of a link that is only slow.
void FrameReceiver::record_input_time(Duration time) {
  const uint64_t byte_count =
      input_monitor_.get_received_bytes(subscription_.source) - subscription_.wait_start_bytes;
  if (has_lost_frame() || byte_count > max_unproductive_bytes << stall_count_) return;
  if (is_subscribed_to_relay()) {
    if (time >= slow_relay_deadline_) return;
  } else if (time - subscription_.wait_start_time > get_silence_timeout()) {
    slow_relay_deadline_ = time + runtime_.options.election_timeout * timeouts::max_slow_link_duration;
  }
  subscription_.input_time = std::max(subscription_.input_time, time);
  subscription_.last_progress_time = std::max(subscription_.last_progress_time, time);
}

// A frame beyond a gap shows a loss. Silence more often means a full link, which subscribing again would fill
// further.
Duration FrameReceiver::get_silence_timeout() const {
  const Duration timeout = runtime_.options.election_timeout * (has_lost_frame() ? 1 : 3) / 2;
  return timeout * (1 << stall_count_);
}

// A frame that has begun to arrive slowly may wait for a retransmission, and so would a new subscription's.
Duration FrameReceiver::get_stall_timeout() const {
  const bool is_frame_arriving =
      !has_lost_frame() && subscription_.input_time > subscription_.wait_start_time;
  return std::max(get_silence_timeout(), is_frame_arriving
                                             ? runtime_.options.election_timeout * timeouts::retransmission
                                             : Duration{});
}

// A leader that commits serves a majority, which would not replace it. The fault is then probably here.
void FrameReceiver::distrust_stalled_leader() {
  if (runtime_.get_time() - certified_time_ >
      runtime_.options.election_timeout * timeouts::max_certificate_age) {
    leader_monitor_.distrust_replica(leader_monitor_.get_leader());
  }
}

// A source can keep sending valid frames, or win one term after another, and never let anything commit.
void FrameReceiver::check_commit_progress() {
  const Duration now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(commit_check_time_, now);
  const ReplicaId source = subscription_.source;
  if (source == no_replica) return;
  const std::pair position(source, consensus_.get_commit_id().index);
  const bool is_waiting = std::exchange(commit_wait_position_, position) == position &&
                          log_.count_uncommitted_entries() > 0 && log_writer_.has_space_for_frames() &&
                          !runtime_.status.replication.is_commit_waiting_for_links &&
                          runtime_.status.storage.needed_full_voters == 0;
  commit_wait_time_ = is_waiting ? commit_wait_time_ + elapsed_time : Duration{};
  const Duration timeout = runtime_.options.election_timeout * timeouts::follower_commit +
                           runtime_.status.storage.get_sync_allowance();
  if (commit_wait_time_ > timeout) {
    commit_wait_time_ = {};
    stalled_position_ = {consensus_.get_term(), log_.get_highest_certified_id()};
    runtime_.environment.increment_counter("commit_stalled");
    abandon_source();
    if (source == leader_monitor_.get_leader()) distrust_stalled_leader();
  }
}

void FrameReceiver::handle_tick() {
  const Duration now = runtime_.get_time();
  const EntryId certified_id = log_.get_highest_certified_id();
  if (std::exchange(certified_id_, certified_id) != certified_id) certified_time_ = now;
  check_commit_progress();
  // The followers' timeouts are out of phase, so a majority may never distrust the leader at the same time.
  if (stalled_position_ == std::pair(consensus_.get_term(), certified_id)) leader_monitor_.send_complaint();
  if (subscription_.source == no_replica) return;
  const ReplicaOptions& options = runtime_.options;
  if (now - subscription_.last_acknowledgement_time >= options.heartbeat_interval) acknowledge_frames();
  if (!is_waiting_for_source()) restart_frame_wait();
  record_input_time(input_monitor_.get_progress_time(subscription_.source, Channel::frames));
  if (now - subscription_.last_progress_time <= get_stall_timeout()) return;

  runtime_.environment.increment_counter("subscription_stalled");
  if (const IncomingFrame* next = find_next_frame();
      next != nullptr && exceeds_uncommitted_limit(next->frame->header))
    runtime_.environment.increment_counter("uncommitted_limit_reached");
  const ReplicaId source = subscription_.source;
  abandon_source();
  if (source == leader_monitor_.get_leader() && ++stall_count_ > max_stall_count) {
    stall_count_ = 0;
    distrust_stalled_leader();
  }
}

void FrameReceiver::make_progress() {
  update_subscription();
  if (subscription_.truncation) apply_truncation();
  if (!subscription_.frames.empty()) {
    start_verifications();
    append_frames();
    start_verifications();
  }
  if (find_next_frame() == nullptr) subscription_.last_idle_time = runtime_.get_time();
  status_.is_backlogged = is_backlogged();
  status_.is_behind = log_.get_highest_certified_id() > consensus_.get_last_id();
}

}  // namespace lemark
