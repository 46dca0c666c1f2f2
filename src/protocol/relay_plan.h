#pragma once

#include <map>
#include <string>
#include <utility>

#include "receipt/configuration.h"
#include "runtime/options.h"

namespace lemark {

// In heartbeats. A smaller lag, or difference of lags, is normal under load.
constexpr size_t min_significant_lag = 3;

struct FollowerLag {
  size_t heartbeat_count = 0;  // The heartbeats whose last index the follower has not reached.
  bool is_backlogged = false;  // The follower itself is the cause, and not its link or its source.
};
using FollowerLags = std::map<ReplicaId, FollowerLag>;

// Selects the routes of Topology::adaptive from the rate of the leader's frames. A change makes followers
// subscribe again, so a short burst causes none, and the return to direct routes is slow.
class TopologySelector {
 public:
  // `direct_bytes` is the total that direct routes would have sent so far.
  Topology select_topology(uint64_t direct_bytes, uint64_t max_bytes_per_second, Duration now);

 private:
  Duration sample_time_{};
  uint64_t sample_bytes_ = 0;
  Duration relay_deadline_{};
};

// The leader's choice of relays. A site has a relay however far it lags, because its followers would
// otherwise each take a copy from an uplink that may be the cause.
class RelayPlan {
 public:
  // A relay serves at least `min_relay_duration` before a follower that is no further replaces it.
  explicit RelayPlan(Topology topology = Topology::direct, Duration min_relay_duration = {})
      : topology_(topology), min_relay_duration_(min_relay_duration) {}

  // `lags` has the followers that respond. A site keeps its relay unless another replica there would do
  // better, because a change makes its followers subscribe again.
  void update_relays(const Configuration& configuration, const FollowerLags& lags, Duration now);
  void set_topology(Topology topology) {
    if (std::exchange(topology_, topology) != topology) relay_by_site_.clear();
  }
  // Returns the relay that `follower` should subscribe to, or no_replica for the leader.
  ReplicaId get_relay(const ReplicaRecord& follower) const;

 private:
  struct Relay {
    ReplicaId id = no_replica;
    Duration start_time{};
  };

  Topology topology_;
  Duration min_relay_duration_;
  std::map<std::string, Relay> relay_by_site_;
};

}  // namespace lemark
