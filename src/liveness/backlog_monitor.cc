#include "liveness/backlog_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {

void BacklogMonitor::handle_message(const Cause& cause, const BacklogNotice& message) {
  notices_.at(cause.sender) = {
      message, runtime_.get_time() + runtime_.options.election_timeout * timeouts::notice_lifetime};
  if (cause.sender == leader_monitor_.get_leader() &&
      contains_replica(message.slow_senders, runtime_.get_self()))
    slow_output_deadline_ =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::slow_output_lifetime;
}

BacklogNotice BacklogMonitor::get_notice(ReplicaId replica) const {
  if (replica == runtime_.get_self()) return own_notice_;
  if (replica == no_replica || runtime_.get_time() >= notices_.at(replica).expiry_time) return {};
  return notices_.at(replica).notice;
}

ReplicaSet BacklogMonitor::get_current_replicas() const {
  ReplicaSet replicas = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (link_monitor_.find_report(replica) != nullptr && get_notice(replica) == BacklogNotice{})
      replicas |= to_replica_set(replica);
  }
  return replicas;
}

void BacklogMonitor::observe_commits() {
  const EntryId certified_id = log_.get_highest_certified_id();
  const bool has_new_certificate = std::exchange(certified_id_, certified_id) != certified_id;
  if (has_new_certificate) certified_time_ = runtime_.get_time();
  if (std::exchange(commit_id_, consensus_.get_commit_id()) == consensus_.get_commit_id() &&
      !has_new_certificate)
    return;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer)
    bytes_at_commit_[peer] = input_monitor_.get_received_bytes(peer);
}

// A leader could otherwise fill its links with useless messages, as fast as any other replica could.
ReplicaSet BacklogMonitor::get_unproductive_senders() const {
  ReplicaSet senders = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (input_monitor_.get_received_bytes(peer) - bytes_at_commit_[peer] > max_unproductive_bytes)
      senders |= to_replica_set(peer);
  }
  return senders;
}

void BacklogMonitor::update_own_notice() {
  const ReplicaOptions& options = runtime_.options;
  const Duration now = runtime_.get_time();
  const Duration max_lag = own_notice_.is_lagging ? options.heartbeat_interval * 2 : options.election_timeout;
  const BacklogNotice notice{.slow_senders = input_monitor_.get_slow_senders() & ~get_unproductive_senders(),
                             .is_lagging = log_.get_highest_certified_id() > consensus_.get_last_id() &&
                                           commit_lag_.get_duration() > max_lag};
  if (notice.is_lagging) recent_lag_deadline_ = now + options.election_timeout;
  const bool has_changed = std::exchange(own_notice_, notice) != notice;
  if (has_changed || (notice != BacklogNotice{} && now >= next_notice_time_)) {
    next_notice_time_ = now + options.election_timeout / 2;
    messenger_.broadcast_message(notice);
  }
}

// The leader's own notice does not count, so it cannot obtain time without sending bytes.
BacklogMonitor::LinkSpeeds BacklogMonitor::classify_replicas() const {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica) return {};
  LinkSpeeds speeds{.fast_replicas = to_replica_set(leader)};
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (replica == leader) continue;
    if (get_notice(replica).slow_senders != 0) {
      speeds.slow_replicas |= to_replica_set(replica);
    } else if (link_monitor_.find_report(replica) != nullptr) {
      speeds.fast_replicas |= to_replica_set(replica);
    }
  }
  return speeds;
}

bool BacklogMonitor::is_commit_waiting_for_links() const {
  if (runtime_.get_time() - certified_time_ <= runtime_.options.election_timeout) return false;
  const auto [fast_replicas, slow_replicas] = classify_replicas();
  return !consensus_.has_quorum(fast_replicas) && consensus_.has_quorum(fast_replicas | slow_replicas);
}

// On a full link, each small frame arrives quickly, and only the leader's heartbeats show the queue.
bool BacklogMonitor::are_announced_frames_arriving() {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  appended_flow_.record_total(runtime_.status.log.appended_bytes, now, election_timeout);
  if (leader_monitor_.get_leader_last_id() <= consensus_.get_last_id()) caught_up_time_ = now;
  return now - caught_up_time_ > election_timeout / 2 && appended_flow_.is_flowing(now);
}

void BacklogMonitor::update_busy_state() {
  const ReplicaOptions& options = runtime_.options;
  // Followers exchange their co-signatures, so a checkpoint that a majority has waits only for that majority.
  const bool has_uncommitted_checkpoint =
      std::max(consensus_.get_last_checkpoint().id, log_.get_highest_certified_id()) >
      consensus_.get_commit_id();
  const bool is_commit_slow =
      commit_lag_.get_duration() > (has_uncommitted_checkpoint
                                        ? options.election_timeout / 2
                                        : options.election_timeout * timeouts::max_checkpoint_delay);
  const Duration timer_delay(link_monitor_.find_report(runtime_.get_self())->timer_delay_microseconds);
  status_.is_busy = are_announced_frames_arriving() || is_commit_slow || has_slow_input() ||
                    runtime_.status.receiver.is_backlogged || timer_delay > options.heartbeat_interval / 4;
}

void BacklogMonitor::handle_tick() {
  observe_commits();
  update_own_notice();
  status_.is_commit_waiting_for_links = is_commit_waiting_for_links();
  update_busy_state();
  status_.has_slow_origin_link =
      has_slow_input() ||
      contains_replica(get_notice(leader_monitor_.get_leader()).slow_senders, runtime_.get_self());
  status_.had_slow_output = runtime_.get_time() < slow_output_deadline_;
}

}  // namespace lemark
