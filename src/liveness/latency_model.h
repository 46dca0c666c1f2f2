#pragma once

#include <array>
#include <map>

#include "consensus/quorum.h"
#include "wire/placement_messages.h"

namespace lemark {

// Estimates latencies from the voters' reports, which must outlive it. The leader evaluates every voter in
// each heartbeat interval, so the constructor takes quadratic time and every estimate linear time.
class LatencyModel {
 public:
  using Reports = std::map<ReplicaId, const LinkReport*>;

  // Omits the replicas without a measured link to half of the others, since they would make every leader's
  // latency infinite.
  LatencyModel(Reports reports, Quorum quorum);

  const Reports& get_reports() const { return reports_; }
  // The worst origin's network time for a commit: to `leader`, from there to a quorum, and back to the
  // origin. `ignored` is no origin, and co-signs only if the others are no quorum. Only the eight origins
  // farthest from `leader` count.
  Duration estimate_commit_latency(ReplicaId leader, ReplicaId ignored = no_replica) const;
  // The median of the queueing delays that the peers of `replica` measure. No single report can raise it.
  Duration estimate_queueing_delay(ReplicaId replica) const { return queueing_delays_.at(replica); }
  // Medians over the replicas other than `ignored`.
  Duration get_median_queueing_delay(ReplicaId ignored) const;
  Duration get_median_reported_delay(uint32_t LinkReport::*microseconds, ReplicaId ignored) const;

 private:
  const LinkMeasurement* find_measurement(ReplicaId reporter, ReplicaId peer) const {
    return measurements_[size_t{reporter} * id_count_ + peer];
  }
  Duration get_one_way_latency(ReplicaId first, ReplicaId second) const;
  // The time from `leader` until `origin` has the co-signatures of a majority of `voters`, out of `signers`.
  Duration estimate_majority_latency(ReplicaId leader, ReplicaId origin, ReplicaSet signers,
                                     ReplicaSet voters) const;

  Reports reports_;
  Quorum quorum_;
  ReplicaSet replicas_ = 0;                           // The keys of reports_.
  ReplicaId id_count_;                                // Exceeds each of them.
  std::vector<const LinkMeasurement*> measurements_;  // By reporter, then by peer.
  std::array<Duration, max_replica_count> queueing_delays_{};
};

// Whether the difference of two commit latencies exceeds what measurement noise explains.
bool is_significantly_lower(Duration latency, Duration other_latency);

}  // namespace lemark
