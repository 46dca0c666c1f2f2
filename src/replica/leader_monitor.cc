#include "replica/leader_monitor.h"

#include <spdlog/spdlog.h>

#include "replica/certifier.h"
#include "replica/election.h"
#include "replica/frame_receiver.h"
#include "replica/history_keeper.h"
#include "replica/log_writer.h"
#include "replica/signature_checks.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int leader_distrust_duration = 4;
constexpr int candidate_distrust_duration = 12;

}  // namespace

ReplicaId LeaderMonitor::get_leader() const {
  if (context_.consensus.is_leader()) return context_.get_self();
  return is_leader_live_ && find_leader_ballot() != nullptr ? ballot_.candidate : no_replica;
}

ReplicaId LeaderMonitor::get_successor() const {
  return context_.get_time() < successor_deadline_ ? successor_ : no_replica;
}

bool LeaderMonitor::is_taking_over() const {
  return context_.consensus.get_role() == Role::candidate && get_successor() == context_.get_self() &&
         context_.consensus.get_term() == resigned_term_ + 1;
}

const Ballot* LeaderMonitor::find_leader_ballot() const {
  return ballot_.term > 0 && ballot_.term == context_.consensus.get_term() ? &ballot_ : nullptr;
}

void LeaderMonitor::handle_message(const Cause& cause, const Heartbeat& message) {
  Consensus& consensus = context_.consensus;
  const Ballot& ballot = message.election.ballot;
  if (ballot.candidate != cause.sender) {
    throw_error(ErrorCode::permission_denied, "the election of term {} is for another replica", ballot.term);
  }
  if (was_distrusted_within(cause.sender, leader_distrust_duration)) return;
  // The certificate comes first, because it may show that the signer state is stale.
  if (message.certificate) context_.certifier->learn_certificate(*message.certificate, cause);
  if (ballot.term >= consensus.get_term() && ballot.term > resigned_term_) {
    if (ballot != ballot_ || ballot.term == 0) {
      verify_election(context_, message.election);
      spdlog::info("following {} in term {}", format_replica_name(ballot.candidate), ballot.term);
    }
    if (ballot.term > consensus.get_term()) consensus.observe_term(ballot.term, cause);
    if (consensus.get_role() != Role::follower) consensus.step_down();
    ballot_ = ballot;
    is_leader_live_ = true;
    successor_ = no_replica;
    last_heartbeat_time_ = context_.get_time();
    leader_last_id_ = {ballot.term, message.last_index};
    adopt_relay(message.relay);
    context_.election->acknowledge_leader();
  }
  context_.send_message(cause.sender, build_heartbeat_reply());
}

HeartbeatReply LeaderMonitor::build_heartbeat_reply() const {
  const Consensus& consensus = context_.consensus;
  return {.term = consensus.get_term(),
          .wall_time = context_.environment.get_wall_time(),
          .last_id = consensus.get_last_id(),
          .durable_index = consensus.get_durable_id().index,
          .is_recovering = consensus.is_recovering(),
          .has_disk_space = context_.log_writer->has_space_for_writes(),
          .is_backfilling = context_.history->get_status().missing_entry_count > 0,
          .is_backlogged = context_.frame_receiver->is_backlogged(),
          .has_leader = get_leader() != no_replica};
}

void LeaderMonitor::handle_message(const Cause& cause, const Handover& message) {
  if (cause.sender != get_leader() || message.term != context_.consensus.get_term()) return;
  resigned_term_ = message.term;
  is_leader_live_ = false;
  context_.election->postpone_election();
  if (message.successor == no_replica ||
      context_.get_configuration()->find_replica(message.successor) == nullptr)
    return;
  successor_ = message.successor;
  successor_deadline_ = context_.get_time() + context_.options.election_timeout;
  if (successor_ == context_.get_self()) return context_.election->start_election();
  context_.election->handle_early_request(successor_);
}

// Each change sends a subscription. Without the limit, a leader could make its followers flood each other.
void LeaderMonitor::adopt_relay(ReplicaId relay) {
  if (relay >= max_replica_count || relay == context_.get_self()) relay = no_replica;
  if (relay == relay_ || context_.get_time() < next_relay_change_time_) return;
  relay_ = relay;
  next_relay_change_time_ = context_.get_time() + context_.options.heartbeat_interval / 2;
}

void LeaderMonitor::handle_message(const Cause& cause, const Complaint& message) {
  complaints_[cause.sender] = {message.term, context_.get_time()};
}

void LeaderMonitor::send_complaint() {
  auto& [term, time] = complaints_[context_.get_self()];
  if (term != 0 && context_.get_time() - time < context_.options.heartbeat_interval) return;
  term = context_.consensus.get_term();
  time = context_.get_time();
  context_.environment.increment_counter("complaint_sent");
  context_.broadcast_message(Complaint{term});
}

ReplicaSet LeaderMonitor::get_complainants() const {
  ReplicaSet replicas = 0;
  for (const auto& [replica, complaint] : complaints_) {
    const auto [term, time] = complaint;
    if (term == context_.consensus.get_term() &&
        context_.get_time() - time < context_.options.election_timeout)
      replicas |= to_replica_set(replica);
  }
  return replicas;
}

void LeaderMonitor::handle_disconnect(ReplicaId peer) {
  if (peer != get_leader() || context_.consensus.is_leader()) return;
  forget_leader(context_.options.election_timeout / 8);
}

// The leader counts as live for less than the election timeout, so that the first follower to time
// out finds the others willing to vote.
void LeaderMonitor::handle_tick() {
  if (context_.get_time() - last_heartbeat_time_ > context_.options.election_timeout * 3 / 4) {
    is_leader_live_ = false;
  }
  const ReplicaId leader = get_leader();
  if (leader == no_replica || leader == context_.get_self() ||
      !context_.consensus.has_quorum(get_complainants()))
    return;
  spdlog::warn("a majority reports that {} does not commit forwarded batches", format_replica_name(leader));
  context_.environment.increment_counter("leader_ignored_clients");
  distrust_replica(leader);
}

void LeaderMonitor::forget_leader(Duration max_election_delay) {
  is_leader_live_ = false;
  context_.election->expedite_election(context_.draw_duration(max_election_delay));
}

void LeaderMonitor::distrust_replica(ReplicaId replica) {
  spdlog::warn("distrusting {} as a leader", format_replica_name(replica));
  context_.environment.increment_counter("leader_distrusted");
  distrust_times_.at(replica) = context_.get_time();
  if (replica == get_leader()) forget_leader(context_.options.election_timeout / 2);
}

bool LeaderMonitor::is_distrusted_candidate(ReplicaId replica) const {
  return was_distrusted_within(replica, candidate_distrust_duration);
}

bool LeaderMonitor::was_distrusted_within(ReplicaId replica, int election_timeout_count) const {
  const std::optional<Duration>& time = distrust_times_.at(replica);
  return time && context_.get_time() - *time < context_.options.election_timeout * election_timeout_count;
}

}  // namespace lemark
