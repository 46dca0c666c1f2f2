// Ending a term: choosing a successor, draining the log for it, and resigning.

#include <spdlog/spdlog.h>

#include "protocol/leadership.h"
#include "runtime/timeouts.h"

namespace lemark {

ReplicaId Leadership::find_best_candidate(ReplicaSet excluded_replicas) const {
  const ReplicaSet followers = get_caught_up_followers() & ~excluded_replicas;
  for (const ReplicaId candidate : ranking_.list_candidates()) {
    if (contains_replica(followers, candidate)) return candidate;
  }
  return no_replica;
}

ReplicaId Leadership::select_successor() const {
  if (const ReplicaId candidate = find_best_candidate(); candidate != no_replica) return candidate;
  const ReplicaSet followers = get_responsive_followers(runtime_.options.election_timeout);
  const ReplicaSet caught_up_followers = get_caught_up_followers();
  const auto get_rank = [&](ReplicaId peer) {
    const HeartbeatReply& reply = followers_.at(peer).reply;
    return std::tuple(contains_replica(caught_up_followers, peer) && ranking_.is_able_to_lead(peer),
                      reply.has_disk_space, reply.last_id.term, reply.durable_index);
  };
  ReplicaId successor = no_replica;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!contains_replica(followers, peer) || !consensus_.is_voter(peer)) continue;
    if (successor == no_replica || get_rank(peer) > get_rank(successor)) successor = peer;
  }
  return successor;
}

void Leadership::hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback) {
  if (!consensus_.is_leader() || target == runtime_.get_self()) {
    return callback(leader_monitor_.get_leader());
  }
  const ReplicaId successor = target == no_replica ? select_successor() : target;
  if (!consensus_.is_voter(successor) ||
      !contains_replica(get_responsive_followers(runtime_.options.election_timeout), successor)) {
    return callback(Error(ErrorCode::unavailable,
                          target == no_replica ? "no follower is ready to lead"
                                               : format_replica_name(target) + " is not a responsive voter"));
  }
  // Writes pause during a handover, and would wait in vain for this successor.
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const uint64_t lag = commit_index - std::min(commit_index, followers_.at(successor).reply.last_id.index);
  if (target != no_replica && lag > runtime_.options.max_uncommitted_entry_count) {
    return callback(
        Error(ErrorCode::unavailable, fmt::format("{} is {} entries behind; retry when it has caught up",
                                                  format_replica_name(target), lag)));
  }
  handover_requests_.push_back({std::move(callback), runtime_.get_time() + runtime_.options.election_timeout *
                                                                               timeouts::handover_request});
  if (successor_ == no_replica) start_handover(successor);
}

void Leadership::start_handover(ReplicaId successor) {
  spdlog::info("handing term {} over to {}", consensus_.get_term(), format_replica_name(successor));
  successor_ = successor;
  handover_deadline_ = runtime_.get_time() + runtime_.options.election_timeout * timeouts::handover;
  handover_start_time_ = runtime_.get_time();
  is_drained_ = false;
}

// Once everything has committed, no client waits on this leader and the successor can win.
void Leadership::advance_handover() {
  const bool is_drained = log_.count_uncommitted_entries() == 0;
  const Follower& successor = followers_.at(successor_);
  if (is_drained && std::max(successor.reply.last_id, successor.cosigned_id) == consensus_.get_last_id()) {
    runtime_.environment.increment_counter("handover_completed");
    return resign_leadership(successor_);
  }
  if (is_drained && !std::exchange(is_drained_, true)) send_heartbeats();
  // Only the commits wait for syncs. A successor that has failed gets no further time.
  const Duration now = runtime_.get_time();
  if (!is_drained && now - handover_start_time_ < runtime_.status.storage.get_sync_allowance())
    handover_deadline_ = now + runtime_.options.election_timeout * timeouts::handover;
  if (now > handover_deadline_) successor_ = no_replica;
}

void Leadership::resign_leadership(ReplicaId successor) {
  consensus_.step_down();
  messenger_.broadcast_message(Handover{consensus_.get_term(), successor});
}

void Leadership::make_progress() {
  if (successor_ != no_replica) {
    if (consensus_.is_leader()) {
      advance_handover();
    } else if (leader_monitor_.get_leader() != no_replica || runtime_.get_time() > handover_deadline_) {
      successor_ = no_replica;
    }
  }
  if (!handover_requests_.empty()) answer_handover_requests();
}

void Leadership::answer_handover_requests() {
  const ReplicaId leader = leader_monitor_.get_leader();
  const bool has_new_leader = leader != no_replica && leader != runtime_.get_self();
  for (HandoverRequest& request : std::exchange(handover_requests_, {})) {
    if (has_new_leader) {
      request.callback(leader);
    } else if (runtime_.get_time() > request.deadline + runtime_.status.storage.get_sync_allowance() * 2) {
      request.callback(Error(ErrorCode::unavailable, "no successor took over before the timeout"));
    } else {
      handover_requests_.push_back(std::move(request));
    }
  }
}

}  // namespace lemark
