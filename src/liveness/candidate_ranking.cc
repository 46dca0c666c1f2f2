#include "liveness/candidate_ranking.h"

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A delay is an outlier if it exceeds this multiple of the median, and election_timeout over its divisor.
constexpr int outlier_factor = 4;
constexpr int queueing_delay_divisor = 20;
constexpr int sync_delay_divisor = 30;

}  // namespace

LatencyModel CandidateRanking::build_latency_model() const {
  // The peers drop their links to a lost leader at different times.
  const ReplicaId lost_leader = leader_monitor_.get_leader() == no_replica ? last_leader_ : no_replica;
  LatencyModel::Reports reports;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (!consensus_.is_voter(replica) || replica == lost_leader) continue;
    if (const LinkReport* report = link_monitor_.find_report(replica)) reports[replica] = report;
  }
  return {std::move(reports), consensus_.get_quorum()};
}

bool CandidateRanking::is_slow_to_respond(const LatencyModel& model, ReplicaId replica) const {
  const Duration delay = model.estimate_queueing_delay(replica);
  return delay > runtime_.options.election_timeout / queueing_delay_divisor &&
         delay > model.get_median_queueing_delay(replica) * outlier_factor &&
         delay >
             model.get_median_reported_delay(&LinkReport::timer_delay_microseconds, replica) * outlier_factor;
}

bool CandidateRanking::is_able_to_lead(ReplicaId replica) const {
  const LinkReport* report = link_monitor_.find_report(replica);
  return report != nullptr && report->can_lead && !leader_monitor_.is_distrusted_candidate(replica);
}

bool CandidateRanking::is_candidate(const LatencyModel& model, ReplicaId replica) const {
  const LinkReport& report = *model.get_reports().at(replica);
  const Duration sync_delay(report.sync_delay_microseconds);
  const bool has_slow_disk =
      sync_delay > runtime_.options.election_timeout / sync_delay_divisor &&
      sync_delay >
          model.get_median_reported_delay(&LinkReport::sync_delay_microseconds, replica) * outlier_factor;
  return report.can_lead && !has_slow_disk && !is_slow_to_respond(model, replica) &&
         replica != last_leader_ && runtime_.get_time() >= backoffs_.at(replica).end_time &&
         !leader_monitor_.is_distrusted_candidate(replica);
}

std::vector<ReplicaId> CandidateRanking::list_candidates() const {
  const LatencyModel model = build_latency_model();
  std::vector<std::pair<Duration, ReplicaId>> remaining;
  for (const auto& [replica, report] : model.get_reports()) {
    if (is_candidate(model, replica)) remaining.emplace_back(model.estimate_commit_latency(replica), replica);
  }
  std::vector<ReplicaId> candidates;
  while (!remaining.empty()) {
    const Duration min_latency = std::ranges::min(remaining).first;
    const auto next = std::ranges::find_if(
        remaining, [&](const auto& entry) { return !is_significantly_lower(min_latency, entry.first); });
    candidates.push_back(next->second);
    remaining.erase(next);
  }
  return candidates;
}

void CandidateRanking::handle_tick() {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica || leader == last_leader_) return;
  const ReplicaId former_leader = std::exchange(last_leader_, leader);
  if (former_leader != no_replica) start_backoff(former_leader);
}

void CandidateRanking::start_backoff(ReplicaId replica) {
  Backoff& backoff = backoffs_.at(replica);
  const Duration min_duration = runtime_.options.election_timeout * timeouts::min_candidate_backoff;
  const Duration max_duration = runtime_.options.election_timeout * timeouts::max_candidate_backoff;
  const bool is_repeated = runtime_.get_time() < backoff.end_time + max_duration;
  backoff.duration =
      is_repeated ? std::clamp(2 * backoff.duration, min_duration, max_duration) : min_duration;
  backoff.end_time = runtime_.get_time() + backoff.duration;
}

}  // namespace lemark
