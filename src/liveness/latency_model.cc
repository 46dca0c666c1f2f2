#include "liveness/latency_model.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr Duration unreachable_latency = 24h;
constexpr Duration min_significant_difference = 2ms;
constexpr int min_significant_percent = 12;
constexpr ptrdiff_t max_origin_count = 8;

// Returns the lower median, or zero if `values` is empty.
Duration compute_median(std::vector<Duration> values) {
  if (values.empty()) return {};
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

bool is_significantly_lower(Duration latency, Duration other_latency) {
  return other_latency - latency >=
         std::max(min_significant_difference, other_latency * min_significant_percent / 100);
}

LatencyModel::LatencyModel(Reports reports, Quorum quorum)
    : reports_(std::move(reports)),
      quorum_(quorum),
      id_count_(reports_.empty() ? 0 : reports_.rbegin()->first + 1),
      measurements_(size_t{id_count_} * id_count_) {
  for (const auto& [reporter, report] : reports_) {
    for (const LinkMeasurement& link : report->links) {
      if (link.peer < id_count_ && link.peer != reporter)
        measurements_[size_t{reporter} * id_count_ + link.peer] = &link;
    }
  }
  for (const auto& entry : reports_) {
    const auto reachable_count = std::ranges::count_if(reports_, [&](const auto& other) {
      return get_one_way_latency(entry.first, other.first) < unreachable_latency;
    });
    if (2 * reachable_count > std::ssize(reports_)) replicas_ |= to_replica_set(entry.first);
  }
  std::erase_if(reports_, [this](const auto& entry) { return !contains_replica(replicas_, entry.first); });
  for (ReplicaId replica = 0; std::cmp_less(replica, id_count_); ++replica) {
    std::vector<Duration> delays;
    for (const auto& [reporter, report] : reports_) {
      if (const LinkMeasurement* link = find_measurement(reporter, replica))
        delays.emplace_back(link->queueing_delay_microseconds);
    }
    if (delays.size() >= 2) queueing_delays_[replica] = compute_median(std::move(delays));
  }
}

// The larger of the two measurements counts, so that a replica cannot claim to be nearer than it is.
Duration LatencyModel::get_one_way_latency(ReplicaId first, ReplicaId second) const {
  if (first == second) return {};

  const LinkMeasurement* forward = find_measurement(first, second);
  const LinkMeasurement* backward = find_measurement(second, first);
  if (forward == nullptr || backward == nullptr) return unreachable_latency;
  return Duration(std::max(forward->min_round_trip_microseconds, backward->min_round_trip_microseconds)) / 2;
}

Duration LatencyModel::estimate_majority_latency(ReplicaId leader, ReplicaId origin, ReplicaSet signers,
                                                 ReplicaSet voters) const {
  std::vector<Duration> arrivals;
  arrivals.reserve(id_count_);
  for (ReplicaId signer = 0; signer < id_count_; ++signer) {
    if (contains_replica(signers & voters, signer))
      arrivals.push_back(get_one_way_latency(leader, signer) + get_one_way_latency(signer, origin));
  }
  const int last_offset = std::popcount(voters) / 2;
  if (last_offset >= std::ssize(arrivals)) return unreachable_latency;
  std::ranges::nth_element(arrivals, arrivals.begin() + last_offset);
  return arrivals[last_offset];
}

Duration LatencyModel::estimate_commit_latency(ReplicaId leader, ReplicaId ignored) const {
  if (!contains_replica(replicas_, leader)) return unreachable_latency;
  const ReplicaSet others = ignored == no_replica ? replicas_ : replicas_ & ~to_replica_set(ignored);
  const ReplicaSet signers = quorum_.is_met_by(others) ? others : replicas_;
  std::vector<std::pair<Duration, ReplicaId>> origins;
  for (const auto& [origin, report] : reports_) {
    if (origin != ignored) origins.emplace_back(get_one_way_latency(origin, leader), origin);
  }
  const auto farthest_end = origins.begin() + std::min(std::ssize(origins), max_origin_count);
  std::ranges::nth_element(origins, farthest_end, std::greater());
  origins.erase(farthest_end, origins.end());
  Duration worst_latency{};
  for (const auto& [distance, origin] : origins) {
    Duration latency = estimate_majority_latency(leader, origin, signers, quorum_.voters);
    if (quorum_.next_voters != quorum_.voters)
      latency = std::max(latency, estimate_majority_latency(leader, origin, signers, quorum_.next_voters));
    worst_latency = std::max(worst_latency, distance + latency);
  }
  return std::min(worst_latency, unreachable_latency);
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
