#include "liveness/latency_model.h"

#include <algorithm>

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Duration unreachable_latency = 24h;
constexpr Duration min_significant_difference = 2ms;
constexpr int min_significant_percent = 12;

// Returns the lower median, or zero if `values` is empty.
Duration compute_median(std::vector<Duration> values) {
  std::ranges::sort(values);
  return values.empty() ? Duration{} : values[(values.size() - 1) / 2];
}

}  // namespace

bool is_significantly_lower(Duration latency, Duration other_latency) {
  return other_latency - latency >=
         std::max(min_significant_difference, other_latency * min_significant_percent / 100);
}

const LinkMeasurement* LatencyModel::find_measurement(ReplicaId reporter, ReplicaId peer) const {
  const auto report = reports_.find(reporter);
  if (report == reports_.end()) return nullptr;
  const auto link = std::ranges::find(report->second->links, peer, &LinkMeasurement::peer);
  return link == report->second->links.end() ? nullptr : &*link;
}

// The larger of the two measurements counts, so that a replica cannot claim to be nearer than it is.
Duration LatencyModel::get_one_way_latency(ReplicaId first, ReplicaId second) const {
  if (first == second) return {};
  const LinkMeasurement* forward = find_measurement(first, second);
  const LinkMeasurement* backward = find_measurement(second, first);
  if (forward == nullptr || backward == nullptr) return unreachable_latency;
  return Duration(std::max(forward->min_round_trip_microseconds, backward->min_round_trip_microseconds)) / 2;
}

ReplicaSet LatencyModel::get_connected_replicas() const {
  ReplicaSet replicas = 0;
  for (const auto& entry : reports_) {
    const auto reachable_count = std::ranges::count_if(reports_, [&](const auto& other) {
      return get_one_way_latency(entry.first, other.first) < unreachable_latency;
    });
    if (2 * reachable_count > std::ssize(reports_)) replicas |= to_replica_set(entry.first);
  }
  return replicas;
}

Duration LatencyModel::estimate_commit_latency(ReplicaId leader, ReplicaId ignored) const {
  ReplicaSet origins = 0;
  for (const auto& [replica, report] : reports_) {
    if (replica != ignored) origins |= to_replica_set(replica);
  }
  Duration worst_latency{};
  for (const auto& [origin, origin_report] : reports_) {
    if (origin == ignored) continue;
    std::vector<std::pair<Duration, ReplicaId>> arrivals;
    for (const auto& [signer, signer_report] : reports_) {
      if (signer == ignored && quorum_.is_met_by(origins)) continue;
      arrivals.emplace_back(get_one_way_latency(leader, signer) + get_one_way_latency(signer, origin),
                            signer);
    }
    std::ranges::sort(arrivals);
    ReplicaSet signers = 0;
    const auto last_arrival = std::ranges::find_if(arrivals, [&](const auto& arrival) {
      return quorum_.is_met_by(signers |= to_replica_set(arrival.second));
    });
    if (last_arrival == arrivals.end()) return unreachable_latency;
    worst_latency = std::max(worst_latency, get_one_way_latency(origin, leader) + last_arrival->first);
  }
  return std::min(worst_latency, unreachable_latency);
}

Duration LatencyModel::estimate_queueing_delay(ReplicaId replica) const {
  std::vector<Duration> delays;
  for (const auto& [reporter, report] : reports_) {
    const LinkMeasurement* link = reporter == replica ? nullptr : find_measurement(reporter, replica);
    if (link != nullptr) delays.emplace_back(link->queueing_delay_microseconds);
  }
  return delays.size() < 2 ? Duration{} : compute_median(std::move(delays));
}

Duration LatencyModel::get_median_queueing_delay(ReplicaId ignored) const {
  std::vector<Duration> delays;
  for (const auto& [replica, report] : reports_) {
    if (replica != ignored) delays.push_back(estimate_queueing_delay(replica));
  }
  return compute_median(std::move(delays));
}

Duration LatencyModel::get_median_reported_delay(uint32_t LinkReport::*microseconds,
                                                 ReplicaId ignored) const {
  std::vector<Duration> delays;
  for (const auto& [replica, report] : reports_) {
    if (replica != ignored) delays.emplace_back(report->*microseconds);
  }
  return compute_median(std::move(delays));
}

}  // namespace lemark
