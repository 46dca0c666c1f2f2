#include "liveness/backlog_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// commit_wait_duration_ falls this many times more slowly than it rises, so that a leader which interrupts
// its delays with single commits still reaches the limit.
constexpr int wait_decay_divisor = 4;

}  // namespace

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

void BacklogMonitor::update_own_notice() {
  const ReplicaOptions& options = runtime_.options;
  const Duration now = runtime_.get_time();
  const Duration max_lag = own_notice_.is_lagging ? options.heartbeat_interval * 2 : options.election_timeout;
  const BacklogNotice notice{.slow_senders = input_monitor_.get_slow_senders(),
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
bool BacklogMonitor::does_majority_need_slow_link() const {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica) return false;
  ReplicaSet fast_replicas = to_replica_set(leader);
  ReplicaSet slow_replicas = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (replica == leader) continue;
    if (get_notice(replica).slow_senders != 0) {
      slow_replicas |= to_replica_set(replica);
    } else if (link_monitor_.find_report(replica) != nullptr) {
      fast_replicas |= to_replica_set(replica);
    }
  }
  return !consensus_.has_quorum(fast_replicas) && consensus_.has_quorum(fast_replicas | slow_replicas);
}

void BacklogMonitor::update_commit_wait() {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  const Duration elapsed_time = now - std::exchange(tick_time_, now);
  const EntryId certified_id = log_.get_highest_certified_id();
  if (std::exchange(certified_id_, certified_id) != certified_id) certified_time_ = now;
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader != no_replica && std::exchange(timed_leader_, leader) != leader) commit_wait_duration_ = {};

  const bool is_waiting = now - certified_time_ > election_timeout && does_majority_need_slow_link();
  const Duration max_duration = election_timeout * timeouts::max_slow_link_duration;
  // An origin's blocks can arrive slowly at every replica while the leader has nothing to commit.
  const bool is_charged = is_waiting && (log_.count_uncommitted_entries() > 0 ||
                                         leader_monitor_.get_leader_last_id() > consensus_.get_commit_id() ||
                                         contains_replica(own_notice_.slow_senders, leader));
  commit_wait_duration_ =
      std::clamp(commit_wait_duration_ + (is_charged ? elapsed_time : -elapsed_time / wait_decay_divisor), {},
                 max_duration);
  status_.is_commit_waiting_for_links = is_waiting && commit_wait_duration_ < max_duration;
  if (is_charged && !status_.is_commit_waiting_for_links) leader_monitor_.send_complaint();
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
  update_own_notice();
  update_commit_wait();
  update_busy_state();
  status_.has_slow_origin_link =
      has_slow_input() ||
      contains_replica(get_notice(leader_monitor_.get_leader()).slow_senders, runtime_.get_self());
  status_.had_slow_output = runtime_.get_time() < slow_output_deadline_;
}

}  // namespace lemark
