#include "protocol/leader_monitor.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {

ReplicaId LeaderMonitor::get_leader() const {
  if (consensus_.is_leader()) return runtime_.get_self();
  return is_leader_live_ && find_leader_ballot() != nullptr ? ballot_.candidate : no_replica;
}

ReplicaId LeaderMonitor::get_successor() const {
  return runtime_.get_time() < successor_deadline_ ? successor_ : no_replica;
}

bool LeaderMonitor::is_taking_over() const {
  return consensus_.get_role() == Role::candidate && get_successor() == runtime_.get_self() &&
         consensus_.get_term() == resigned_term_ + 1;
}

const Ballot* LeaderMonitor::find_leader_ballot() const {
  return ballot_.term > 0 && ballot_.term == consensus_.get_term() ? &ballot_ : nullptr;
}

void LeaderMonitor::record_heartbeat(const Heartbeat& heartbeat) {
  ballot_ = heartbeat.election.ballot;
  is_leader_live_ = true;
  successor_ = no_replica;
  last_heartbeat_time_ = runtime_.get_time();
  leader_last_id_ = {ballot_.term, heartbeat.last_index};
  adopt_relay(heartbeat.relay);
}

void LeaderMonitor::record_handover(ReplicaId successor) {
  resigned_term_ = consensus_.get_term();
  is_leader_live_ = false;
  successor_ = successor;
  successor_deadline_ = runtime_.get_time() + runtime_.options.election_timeout;
}

// Each change sends a subscription. Without the limit, a leader could make its followers flood each other.
void LeaderMonitor::adopt_relay(ReplicaId relay) {
  if (relay >= max_replica_count || relay == runtime_.get_self()) relay = no_replica;
  if (relay == relay_ || runtime_.get_time() < next_relay_change_time_) return;
  relay_ = relay;
  next_relay_change_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval / 2;
}

void LeaderMonitor::handle_message(const Cause& cause, const Complaint& message) {
  complaints_[cause.sender] = {message.term, runtime_.get_time()};
}

void LeaderMonitor::send_complaint() {
  auto& [term, time] = complaints_[runtime_.get_self()];
  if (term != 0 && runtime_.get_time() - time < runtime_.options.heartbeat_interval) return;
  term = consensus_.get_term();
  time = runtime_.get_time();
  runtime_.environment.increment_counter("complaint_sent");
  messenger_.broadcast_message(Complaint{term});
}

ReplicaSet LeaderMonitor::get_complainants() const {
  ReplicaSet replicas = 0;
  for (const auto& [replica, complaint] : complaints_) {
    const auto [term, time] = complaint;
    if (term == consensus_.get_term() && runtime_.get_time() - time < runtime_.options.election_timeout)
      replicas |= to_replica_set(replica);
  }
  return replicas;
}

void LeaderMonitor::handle_disconnect(ReplicaId peer) {
  if (peer != get_leader() || consensus_.is_leader()) return;
  forget_leader(runtime_.options.election_timeout * timeouts::max_election_delay_after_disconnect);
}

void LeaderMonitor::handle_tick() {
  if (runtime_.get_time() - last_heartbeat_time_ >
      runtime_.options.election_timeout * timeouts::leader_liveness) {
    is_leader_live_ = false;
  }
  const ReplicaId leader = get_leader();
  if (leader == no_replica || leader == runtime_.get_self() || !consensus_.has_quorum(get_complainants()))
    return;
  spdlog::warn("a majority reports that {} does not commit forwarded batches", format_replica_name(leader));
  runtime_.environment.increment_counter("leader_ignored_clients");
  distrust_replica(leader);
}

void LeaderMonitor::forget_leader(Duration max_election_delay) {
  is_leader_live_ = false;
  max_election_delay_ = max_election_delay;
}

void LeaderMonitor::distrust_replica(ReplicaId replica) {
  spdlog::warn("distrusting {} as a leader", format_replica_name(replica));
  runtime_.environment.increment_counter("leader_distrusted");
  distrust_times_.at(replica) = runtime_.get_time();
  if (replica == get_leader())
    forget_leader(runtime_.options.election_timeout * timeouts::max_election_delay);
}

bool LeaderMonitor::is_distrusted_leader(ReplicaId replica) const {
  return was_distrusted_within(replica, timeouts::leader_distrust_duration);
}

bool LeaderMonitor::is_distrusted_candidate(ReplicaId replica) const {
  return was_distrusted_within(replica, timeouts::candidate_distrust_duration);
}

bool LeaderMonitor::was_distrusted_within(ReplicaId replica, int election_timeout_count) const {
  const std::optional<Duration>& time = distrust_times_.at(replica);
  return time && runtime_.get_time() - *time < runtime_.options.election_timeout * election_timeout_count;
}

}  // namespace lemark
