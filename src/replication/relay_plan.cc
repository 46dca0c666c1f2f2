#include "replication/relay_plan.h"

namespace lemark {

void RelayPlan::update_relays(const Configuration& configuration, ReplicaId leader, ReplicaSet eligible) {
  std::erase_if(relay_by_site_, [&](const auto& entry) { return !contains_replica(eligible, entry.second); });
  const ReplicaRecord* leader_record = configuration.find_replica(leader);
  for (const ReplicaRecord& replica : configuration.replicas) {
    const bool shares_leader_site = leader_record != nullptr && replica.site == leader_record->site;
    if (!shares_leader_site && contains_replica(eligible, replica.id)) {
      relay_by_site_.try_emplace(replica.site, replica.id);
    }
  }
}

ReplicaId RelayPlan::get_relay(const ReplicaRecord& follower) const {
  const auto relay = relay_by_site_.find(follower.site);
  return relay == relay_by_site_.end() || relay->second == follower.id ? no_replica : relay->second;
}

}  // namespace lemark
