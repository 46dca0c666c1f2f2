#include "protocol/relay_plan.h"

namespace lemark {
namespace {

bool is_far_ahead(const FollowerLag& lag, const FollowerLag& other_lag) {
  return lag.heartbeat_count + min_significant_lag <= other_lag.heartbeat_count;
}

bool is_faster(const FollowerLag& lag, const FollowerLag& other_lag) {
  return other_lag.is_backlogged && other_lag.heartbeat_count >= min_significant_lag && !lag.is_backlogged &&
         !is_far_ahead(other_lag, lag);
}

}  // namespace

Topology TopologySelector::select_topology(uint64_t direct_bytes, uint64_t max_bytes_per_second,
                                           Duration now) {
  constexpr Duration sample_interval = std::chrono::milliseconds(500);
  constexpr Duration min_relay_duration = std::chrono::seconds(5);
  if (const Duration elapsed_time = now - sample_time_; elapsed_time >= sample_interval) {
    const uint64_t new_bytes =
        direct_bytes - std::min(direct_bytes, std::exchange(sample_bytes_, direct_bytes));
    const uint64_t bytes_per_second =
        new_bytes * Duration(std::chrono::seconds(1)).count() / elapsed_time.count();
    const uint64_t limit = now < relay_deadline_ ? max_bytes_per_second / 5 * 4 : max_bytes_per_second;
    if (bytes_per_second > limit) relay_deadline_ = now + min_relay_duration;
    sample_time_ = now;
  }
  return now < relay_deadline_ ? Topology::site_relays : Topology::direct;
}

void RelayPlan::update_relays(const Configuration& configuration, const FollowerLags& lags, Duration now) {
  if (topology_ == Topology::direct) return;
  std::erase_if(relay_by_site_, [&](const auto& entry) { return !lags.contains(entry.second.id); });
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (!lags.contains(replica.id)) continue;
    Relay& relay = relay_by_site_.try_emplace(replica.site, Relay{replica.id, now}).first->second;
    const FollowerLag& lag = lags.at(replica.id);
    const FollowerLag& relay_lag = lags.at(relay.id);
    if (is_far_ahead(lag, relay_lag) ||
        (is_faster(lag, relay_lag) && now - relay.start_time >= min_relay_duration_)) {
      relay = {replica.id, now};
    }
  }
}

ReplicaId RelayPlan::get_relay(const ReplicaRecord& follower) const {
  const auto relay = relay_by_site_.find(follower.site);
  if (relay == relay_by_site_.end()) return no_replica;
  return relay->second.id != follower.id ? relay->second.id : no_replica;
}

}  // namespace lemark
