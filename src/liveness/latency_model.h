#pragma once

#include <map>

#include "consensus/quorum.h"
#include "wire/placement_messages.h"

namespace lemark {

// Estimates latencies from the voters' reports, which must outlive it.
class LatencyModel {
 public:
  using Reports = std::map<ReplicaId, const LinkReport*>;

  LatencyModel(Reports reports, Quorum quorum) : reports_(std::move(reports)), quorum_(quorum) {}

  const Reports& get_reports() const { return reports_; }
  // The replicas that have a measured link to at least half of the others.
  ReplicaSet get_connected_replicas() const;
  // The worst origin's network time for a commit: to `leader`, from there to a quorum, and back to the
  // origin. `ignored` is no origin, and co-signs only if the others are no quorum.
  Duration estimate_commit_latency(ReplicaId leader, ReplicaId ignored = no_replica) const;
  // The median of the queueing delays that the peers of `replica` measure. No single report can raise it.
  Duration estimate_queueing_delay(ReplicaId replica) const;
  // Medians over the replicas other than `ignored`.
  Duration get_median_queueing_delay(ReplicaId ignored) const;
  Duration get_median_reported_delay(uint32_t LinkReport::*microseconds, ReplicaId ignored) const;

 private:
  const LinkMeasurement* find_measurement(ReplicaId reporter, ReplicaId peer) const;
  Duration get_one_way_latency(ReplicaId first, ReplicaId second) const;

  Reports reports_;
  Quorum quorum_;
};

// Whether the difference of two commit latencies exceeds what measurement noise explains.
bool is_significantly_lower(Duration latency, Duration other_latency);

}  // namespace lemark
