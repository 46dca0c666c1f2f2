#include "protocol/branch_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t max_point_count = 64;
constexpr int min_reporter_count = 2;

void check_point_count(size_t point_count) {
  if (point_count <= max_point_count) return;
  throw_error(ErrorCode::invalid_argument, "{} checkpoints exceed the limit of {}", point_count,
              max_point_count);
}

}  // namespace

bool BranchResolver::has_stale_checkpoints() const {
  const EntryId last_id = consensus_.get_last_checkpoint().id;
  return !consensus_.is_recovering() && last_id != consensus_.get_commit_id() &&
         last_id.term < consensus_.get_term();
}

BranchPoint BranchResolver::get_point(const Checkpoint& checkpoint) const {
  const SharedElection election = log_.get_proposal(checkpoint.id.index).election;
  return {checkpoint, election ? election->ballot.candidate : no_replica};
}

std::vector<BranchPoint> BranchResolver::list_points() const {
  const std::deque<Checkpoint>& checkpoints = consensus_.get_checkpoints();
  std::vector<BranchPoint> points;
  for (auto end = checkpoints.end(); end != checkpoints.begin() && points.size() < max_point_count;) {
    const EntryId term_start{std::prev(end)->id.term, 0};
    const auto begin = std::ranges::lower_bound(checkpoints.begin(), end, term_start, {}, &Checkpoint::id);
    const ptrdiff_t max_distance = end == checkpoints.end() ? end - begin : 1;
    for (ptrdiff_t distance = 1; distance <= max_distance; distance *= 2) {
      points.push_back(get_point(*(end - distance)));
    }
    end = begin;
  }
  return points;
}

// Two leaders of one term show a bad voter instead, whom this replica cannot name.
ReplicaId BranchResolver::find_conflict(const std::vector<BranchPoint>& points) const {
  const std::deque<Checkpoint>& checkpoints = consensus_.get_checkpoints();
  for (const auto& [checkpoint, leader] : points) {
    const auto next = std::ranges::lower_bound(checkpoints, checkpoint.id, {}, &Checkpoint::id);
    if (next != checkpoints.end() && next->id.term == checkpoint.id.term &&
        consensus_.lacks_checkpoint(checkpoint) && get_point(*next).leader == leader) {
      return leader;
    }
  }
  return no_replica;
}

void BranchResolver::handle_message(const Cause& cause, const BranchRequest& message) {
  check_point_count(message.points.size());
  if (!consensus_.can_answer()) return;
  // The vote requests that would end this term fail their consistency proofs.
  if (leader_monitor_.get_leader() == no_replica &&
      consensus_.get_term() == consensus_.get_last_checkpoint().id.term) {
    election_.observe_claimed_term(consensus_.get_term() + 1, cause);
  }
  signer_.request_term_save();
  BranchReply reply{{}, find_conflict(message.points), list_points(), log_.copy_certificate()};
  for (const BranchPoint& point : message.points) {
    if (!consensus_.can_deny_checkpoint(point.checkpoint)) continue;
    consensus_.deny_checkpoint(point.checkpoint, cause);
    reply.denied_checkpoints.push_back(point.checkpoint);
  }
  messenger_.send_message(cause.sender, std::move(reply));
}

void BranchResolver::handle_message(const Cause& cause, const BranchReply& message) {
  check_point_count(std::max(message.points.size(), message.denied_checkpoints.size()));
  // A peer cannot compare the checkpoints below its commit. Its certificate covers those.
  if (message.certificate) certifier_.learn_certificate(*message.certificate, cause);
  if (!has_stale_checkpoints()) return;
  reports_[cause.sender].denied_checkpoints = message.denied_checkpoints;
  record_equivocation_report(cause.sender, message.equivocating_leader);
  record_equivocation_report(cause.sender, find_conflict(message.points));
  if (bad_leader_ != no_replica && !truncation_) abandon_denied_checkpoints(cause);
}

void BranchResolver::record_equivocation_report(ReplicaId peer, ReplicaId leader) {
  if (leader >= max_replica_count || bad_leader_ != no_replica) return;
  reports_[peer].equivocating_leader = leader;
  const auto reporter_count = std::ranges::count_if(
      reports_, [leader](const auto& entry) { return entry.second.equivocating_leader == leader; });
  if (reporter_count < min_reporter_count) return;
  bad_leader_ = leader;
  spdlog::error("{} has proposed conflicting checkpoints in one term", format_replica_name(leader));
  runtime_.environment.increment_counter("leader_equivocated");
  leader_monitor_.distrust_replica(leader);
}

ReplicaSet BranchResolver::collect_witnesses(const Checkpoint& checkpoint) const {
  ReplicaSet witnesses = 0;
  for (const auto& [peer, report] : reports_) {
    if (peer != bad_leader_ && std::ranges::count(report.denied_checkpoints, checkpoint) > 0) {
      witnesses |= to_replica_set(peer);
    }
  }
  return witnesses;
}

// Each round at least halves the checkpoints that remain to be abandoned.
void BranchResolver::abandon_denied_checkpoints(const Cause& cause) {
  const std::deque<Checkpoint>& checkpoints = consensus_.get_checkpoints();
  const std::vector<BranchPoint> points = list_points();
  const auto point = std::find_if(points.rbegin(), points.rend(), [&](const BranchPoint& candidate) {
    return candidate.checkpoint.id > consensus_.get_commit_id() &&
           consensus_.can_abandon_checkpoints(candidate.checkpoint.id,
                                              collect_witnesses(candidate.checkpoint));
  });
  if (point == points.rend()) return;
  const Checkpoint& first = point->checkpoint;
  const EntryId kept = std::prev(std::ranges::lower_bound(checkpoints, first.id, {}, &Checkpoint::id))->id;
  if (consensus_.get_role() != Role::follower) consensus_.step_down();
  if (kept < consensus_.get_signer_state().mark) {
    consensus_.abandon_checkpoints(kept, first.id, collect_witnesses(first), cause);
  }
  truncation_ = kept;
}

void BranchResolver::handle_tick() {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  if (!has_stale_checkpoints()) {
    next_request_time_ = now + election_timeout * timeouts::first_branch_request_delay;
  } else if (now >= next_request_time_) {
    next_request_time_ = now + election_timeout / 2;
    messenger_.broadcast_message(BranchRequest{list_points()});
  }
}

void BranchResolver::make_progress() {
  if (std::exchange(commit_id_, consensus_.get_commit_id()) != consensus_.get_commit_id()) {
    reports_.clear();
    bad_leader_ = no_replica;
    truncation_.reset();
  }
  if (!truncation_ || consensus_.get_signer_state().mark != consensus_.get_saved_signer_state().mark) return;
  const EntryId kept = *std::exchange(truncation_, std::nullopt);
  if (!consensus_.can_truncate_log(kept, {})) return;
  spdlog::warn("dropping the entries after {}, which no majority can have certified",
               format_transaction_id(kept));
  runtime_.environment.increment_counter("branch_abandoned");
  log_.abandon_branch(kept);
  next_request_time_ = {};
}

}  // namespace lemark
