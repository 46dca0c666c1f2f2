// Ending a term: choosing a successor, draining the log for it, and resigning.

#include <spdlog/spdlog.h>

#include "replica/election.h"
#include "replica/leader_monitor.h"
#include "replica/leadership.h"
#include "replica/replicated_log.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int handover_timeout = 2;
constexpr int transfer_timeout = 6;

// In multiples of max_uncommitted_entry_count. A follower catches up on this many within a handover.
constexpr uint64_t max_successor_lag_factor = 4;

}  // namespace

ReplicaId Leadership::select_successor() const {
  const ReplicaSet followers = get_responsive_followers(context_.options.election_timeout);
  const auto get_rank = [this](ReplicaId peer) {
    const HeartbeatReply& reply = followers_.at(peer).reply;
    return std::tuple(reply.has_disk_space, reply.last_id.term, reply.durable_index);
  };
  ReplicaId successor = no_replica;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!contains_replica(followers, peer) || !context_.consensus.is_voter(peer)) continue;
    if (successor == no_replica || get_rank(peer) > get_rank(successor)) successor = peer;
  }
  return successor;
}

void Leadership::transfer_leadership(ReplicaId target, Callback<ReplicaId> callback) {
  if (!context_.consensus.is_leader() || target == context_.get_self()) {
    return callback(context_.leader_monitor->get_leader());
  }
  const ReplicaId successor = target == no_replica ? select_successor() : target;
  if (!context_.consensus.is_voter(successor) ||
      !contains_replica(get_responsive_followers(context_.options.election_timeout), successor)) {
    return callback(Error(ErrorCode::unavailable,
                          target == no_replica ? "no follower is ready to lead"
                                               : format_replica_name(target) + " is not a responsive voter"));
  }
  // Writes pause during a handover, and would wait in vain for this successor.
  const LogIndex commit_index = context_.consensus.get_commit_id().index;
  const uint64_t lag = commit_index - std::min(commit_index, followers_.at(successor).reply.last_id.index);
  if (target != no_replica && lag > max_successor_lag_factor * context_.options.max_uncommitted_entry_count) {
    return callback(
        Error(ErrorCode::unavailable, fmt::format("{} is {} entries behind; retry when it has caught up",
                                                  format_replica_name(target), lag)));
  }
  transfer_requests_.push_back(
      {std::move(callback), context_.get_time() + context_.options.election_timeout * transfer_timeout});
  if (successor_ == no_replica) start_handover(successor);
}

void Leadership::start_handover(ReplicaId successor) {
  spdlog::info("handing term {} over to {}", context_.consensus.get_term(), format_replica_name(successor));
  successor_ = successor;
  handover_deadline_ = context_.get_time() + context_.options.election_timeout * handover_timeout;
  is_drained_ = false;
}

// Once everything has committed, no client waits on this leader and the successor can win.
void Leadership::advance_handover() {
  const bool is_drained = context_.log->count_uncommitted_entries() == 0;
  const Follower& successor = followers_.at(successor_);
  if (is_drained &&
      std::max(successor.reply.last_id, successor.cosigned_id) == context_.consensus.get_last_id()) {
    context_.environment.increment_counter("handover_completed");
    return resign_leadership(successor_);
  }
  if (is_drained && !std::exchange(is_drained_, true)) send_heartbeats();
  if (context_.get_time() > handover_deadline_) successor_ = no_replica;
}

void Leadership::resign_leadership(ReplicaId successor) {
  context_.consensus.step_down();
  context_.broadcast_message(Handover{context_.consensus.get_term(), successor});
  context_.election->postpone_election();
  context_.schedule_callback({}, {});  // Lets the components that ran earlier see the new role.
}

void Leadership::make_progress() {
  if (successor_ != no_replica) {
    if (context_.consensus.is_leader()) {
      advance_handover();
    } else if (context_.leader_monitor->get_leader() != no_replica ||
               context_.get_time() > handover_deadline_) {
      successor_ = no_replica;
    }
  }
  if (!transfer_requests_.empty()) answer_transfer_requests();
}

void Leadership::answer_transfer_requests() {
  const ReplicaId leader = context_.leader_monitor->get_leader();
  const bool has_new_leader = leader != no_replica && leader != context_.get_self();
  for (TransferRequest& request : std::exchange(transfer_requests_, {})) {
    if (has_new_leader) {
      request.callback(leader);
    } else if (context_.get_time() > request.deadline) {
      request.callback(Error(ErrorCode::unavailable, "no successor took over before the timeout"));
    } else {
      transfer_requests_.push_back(std::move(request));
    }
  }
}

}  // namespace lemark
