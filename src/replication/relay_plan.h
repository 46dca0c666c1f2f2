#pragma once

#include <map>
#include <string>

#include "receipt/configuration.h"

namespace lemark {

// The leader's choice of one relay in each other site, so that one copy of each frame goes there.
class RelayPlan {
 public:
  // `eligible` are the followers that respond and keep up. A site keeps its relay while that is
  // eligible, because a change makes its followers subscribe again.
  void update_relays(const Configuration& configuration, ReplicaId leader, ReplicaSet eligible);
  // Returns the relay that `follower` should subscribe to, or no_replica for the leader.
  ReplicaId get_relay(const ReplicaRecord& follower) const;

 private:
  std::map<std::string, ReplicaId> relay_by_site_;
};

}  // namespace lemark
