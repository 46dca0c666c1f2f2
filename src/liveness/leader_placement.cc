#include "liveness/leader_placement.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {

void LeaderPlacement::hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback) {
  leadership_.hand_over_leadership(target, std::move(callback));
  const ReplicaId successor = target == runtime_.get_self() ? target : leadership_.get_successor();
  const bool is_accepted = successor != no_replica && (target == no_replica || target == successor);
  if (consensus_.is_leader() && is_accepted && !link_monitor_.is_draining())
    announce_handover(successor, HandoverReason::operator_request);
}

void LeaderPlacement::announce_handover(ReplicaId successor, HandoverReason reason) {
  const HandoverNotice notice{consensus_.get_term(), successor, reason};
  record_notice(notice);
  messenger_.broadcast_message(notice);
}

void LeaderPlacement::handle_message(const Cause& cause, const HandoverNotice& message) {
  const Ballot* ballot = leader_monitor_.find_leader_ballot();
  if (ballot == nullptr || ballot->candidate != cause.sender || ballot->term != message.term ||
      !consensus_.is_voter(message.successor)) {
    return;
  }
  // With several notices in its term, a bad leader could exclude every candidate.
  if (message.reason == HandoverReason::operator_request ||
      std::exchange(notice_term_, message.term) != message.term)
    record_notice(message);
}

void LeaderPlacement::record_notice(const HandoverNotice& notice) {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  pinned_leader_ = notice.reason == HandoverReason::operator_request ? notice.successor : no_replica;
  pin_deadline_ = now + election_timeout * timeouts::leader_pin_duration;
  for (SlownessTimer* timer : {&reply_timer_, &execution_timer_}) {
    timer->set_slow_predecessor(notice.reason == HandoverReason::slow_leader &&
                                notice.successor == runtime_.get_self());
  }
  // A successor that never takes over must not be selected again and again.
  if (notice.reason != HandoverReason::operator_request) ranking_.start_backoff(notice.successor);
  if (notice.reason == HandoverReason::uncorroborated_placement)
    next_uncorroborated_time_ = now + election_timeout * timeouts::uncorroborated_handover_interval;
}

// Any one replica may have falsified its links, so the comparison is repeated without each.
std::optional<HandoverReason> LeaderPlacement::find_placement_reason(const LatencyModel& model,
                                                                     ReplicaId candidate) const {
  const ReplicaId self = runtime_.get_self();
  const Duration noise = model.get_median_reported_delay(&LinkReport::timer_delay_microseconds, no_replica);
  if (!is_significantly_lower(model.estimate_commit_latency(candidate) + noise,
                              model.estimate_commit_latency(self)))
    return std::nullopt;
  bool is_corroborated = true;
  for (const auto& [ignored, report] : model.get_reports()) {
    if (ignored == self) continue;
    const Duration candidate_latency = model.estimate_commit_latency(candidate, ignored);
    const Duration own_latency = model.estimate_commit_latency(self, ignored);
    if (is_significantly_lower(own_latency, candidate_latency)) return std::nullopt;
    is_corroborated = is_corroborated && is_significantly_lower(candidate_latency, own_latency);
  }
  if (is_corroborated) return HandoverReason::placement;
  if (runtime_.get_time() < next_uncorroborated_time_) return std::nullopt;
  return HandoverReason::uncorroborated_placement;
}

bool LeaderPlacement::track_misplacement(bool is_misplaced, Duration elapsed_time) {
  misplaced_duration_ = is_misplaced ? misplaced_duration_ + elapsed_time : Duration{};
  return misplaced_duration_ >= runtime_.options.election_timeout * timeouts::min_misplaced_duration;
}

void LeaderPlacement::start_handover(ReplicaId successor, HandoverReason reason) {
  const bool is_slow = reason == HandoverReason::slow_leader;
  spdlog::info("{} {} than this leader", format_replica_name(successor),
               is_slow ? "is much faster" : "has a lower estimated commit latency");
  runtime_.environment.increment_counter(is_slow ? "handover_for_slow_leader" : "handover_for_placement");
  announce_handover(successor, reason);
  leadership_.start_handover(successor);
}

void LeaderPlacement::handle_tick() {
  const Duration now = runtime_.environment.get_monotonic_time();
  if (!consensus_.is_leader() || leadership_.get_successor() != no_replica) {
    reply_timer_.reset_durations();
    execution_timer_.reset_durations();
    misplaced_duration_ = {};
    check_time_ = now;
  }
  if (now - check_time_ < runtime_.options.heartbeat_interval) return;
  // The limit keeps a single long pause from counting as lasting slowness.
  const Duration elapsed_time =
      std::min(now - std::exchange(check_time_, now), runtime_.options.election_timeout / 2);
  const LatencyModel model = ranking_.build_latency_model();
  const ReplicaId candidate = leadership_.find_best_candidate();
  const bool is_pinned = pinned_leader_ == runtime_.get_self() && runtime_.get_time() < pin_deadline_;
  const bool has_slow_syncs = runtime_.status.storage.quorum_sync_duration >
                              runtime_.options.election_timeout * timeouts::max_placement_sync_duration;
  // Round trips then measure queues, and not distances.
  const bool has_slow_links = runtime_.status.replication.is_commit_waiting_for_links ||
                              runtime_.status.replication.has_slow_origin_link;
  // Under overload, the leader's links are slow because it leads.
  const auto reason = candidate == no_replica || is_pinned || has_slow_syncs || has_slow_links ||
                              runtime_.status.work.has_write_backlog
                          ? std::nullopt
                          : find_placement_reason(model, candidate);
  const bool is_slow = reply_timer_.add_sample(ranking_.is_slow_to_respond(model, runtime_.get_self()),
                                               link_monitor_.is_load_high(), elapsed_time);
  const ReplicaSet faster_voters = speed_monitor_.get_faster_voters();
  if (execution_timer_.add_sample(faster_voters != 0, /*is_excused=*/false, elapsed_time)) {
    if (const ReplicaId successor = leadership_.find_best_candidate(~faster_voters); successor != no_replica)
      return start_handover(successor, HandoverReason::slow_leader);
  }
  const bool is_misplaced = track_misplacement(reason.has_value(), elapsed_time);
  if (is_slow && candidate != no_replica) return start_handover(candidate, HandoverReason::slow_leader);
  if (is_misplaced && reason) start_handover(candidate, *reason);
}

}  // namespace lemark
