#pragma once

#include <map>
#include <string>

#include "receipt/configuration.h"

namespace lemark {

// The routes of frames. With sites of 3, 2 and 2 replicas, a leader in the first sends 6, 4, 3 or 2 copies.
// Fewer copies raise the throughput that the leader's uplink allows, and each relay on the way to a majority
// adds latency (journal/replication-topology.md).
enum class Topology : uint8_t {
  direct,         // The leader sends to every follower.
  remote_relays,  // One relay in each other site sends to the followers there.
  site_relays,    // The leader's own site has a relay too.
  chain,          // Each remote relay also sends to the next one, in the order of the sites' names.
};

// The leader's choice of relays.
class RelayPlan {
 public:
  explicit RelayPlan(Topology topology = Topology::direct) : topology_(topology) {}

  // `eligible` are the followers that respond and keep up. A site keeps its relay while that is
  // eligible, because a change makes its followers subscribe again.
  void update_relays(const Configuration& configuration, ReplicaId leader, ReplicaSet eligible);
  // Returns the relay that `follower` should subscribe to, or no_replica for the leader.
  ReplicaId get_relay(const ReplicaRecord& follower) const;

 private:
  Topology topology_;
  std::string leader_site_;
  std::map<std::string, ReplicaId> relay_by_site_;
};

}  // namespace lemark
