#include "replication/relay_plan.h"

namespace lemark {

void RelayPlan::update_relays(const Configuration& configuration, ReplicaId leader, ReplicaSet eligible) {
  if (topology_ == Topology::direct) return;
  std::erase_if(relay_by_site_, [&](const auto& entry) { return !contains_replica(eligible, entry.second); });
  const ReplicaRecord* leader_record = configuration.find_replica(leader);
  leader_site_ = leader_record != nullptr ? leader_record->site : "";
  for (const ReplicaRecord& replica : configuration.replicas) {
    const bool has_relay = replica.site != leader_site_ || topology_ != Topology::remote_relays;
    if (has_relay && replica.id != leader && contains_replica(eligible, replica.id)) {
      relay_by_site_.try_emplace(replica.site, replica.id);
    }
  }
}

ReplicaId RelayPlan::get_relay(const ReplicaRecord& follower) const {
  auto relay = relay_by_site_.find(follower.site);
  if (relay == relay_by_site_.end()) return no_replica;
  if (relay->second != follower.id) return relay->second;
  if (topology_ != Topology::chain || follower.site == leader_site_) return no_replica;
  while (relay != relay_by_site_.begin()) {
    if ((--relay)->first != leader_site_) return relay->second;
  }
  return no_replica;
}

}  // namespace lemark
