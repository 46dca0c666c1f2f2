#include "pipeline/block_router.h"

namespace lemark {

std::map<std::string_view, std::vector<ReplicaId>> BlockRouter::list_receivers(
    const Configuration& configuration, ReplicaId origin) const {
  std::map<std::string_view, std::vector<ReplicaId>> receivers;
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (consensus_.is_voter(replica.id) && replica.id != origin && replica.id != runtime_.get_self() &&
        replica.id != leader_monitor_.get_leader() && !backlog_monitor_.is_lagging(replica.id)) {
      receivers[replica.site].push_back(replica.id);
    }
  }
  return receivers;
}

// The replicas of a site take turns, so that they send equal shares.
ReplicaId BlockRouter::select_relay(const std::vector<ReplicaId>& receivers) const {
  for (size_t offset = 0; offset < receivers.size(); ++offset) {
    const ReplicaId peer = receivers[(block_count_ + offset) % receivers.size()];
    if (const LinkReport* report = link_monitor_.find_report(peer); report != nullptr && report->can_lead)
      return peer;
  }
  return no_replica;
}

void BlockRouter::share_block(const SharedBlock& block) {
  block_cache_.add_own_block(block);
  ++block_count_;
  const auto configuration = configurations_.get_latest();
  for (const auto& [site, receivers] : list_receivers(*configuration, runtime_.get_self())) {
    if (const ReplicaId relay = runtime_.options.relays_blocks ? select_relay(receivers) : no_replica;
        relay != no_replica) {
      messenger_.send_message(relay, BlockDelivery{block->compressed, /*should_relay=*/true});
      continue;
    }
    for (const ReplicaId peer : receivers) messenger_.send_message(peer, BlockDelivery{block->compressed});
  }
}

// The cache's quotas also bound what a bad origin can make this replica forward.
void BlockRouter::handle_message(const Cause& cause, const BlockDelivery& message) {
  const auto configuration = configurations_.get_latest();
  const ReplicaRecord* self = configuration->find_replica(runtime_.get_self());
  if (self == nullptr) return;
  if (message.relayed_origin != no_replica) {
    // Each route has a quota of its own, so only the few possible routes may have one.
    const ReplicaRecord* relay = configuration->find_replica(cause.sender);
    if (relay != nullptr && relay->site == self->site &&
        configuration->find_replica(message.relayed_origin) != nullptr)
      block_cache_.accept_block(cause, message.relayed_origin, message.tail);
    return;
  }
  if (!block_cache_.accept_block(cause, cause.sender, message.tail) || !message.should_relay) return;
  auto receivers = list_receivers(*configuration, cause.sender);
  for (const ReplicaId peer : receivers[self->site]) {
    runtime_.environment.increment_counter("block_relayed");
    messenger_.send_message(peer, BlockDelivery{.tail = message.tail, .relayed_origin = cause.sender});
  }
}

}  // namespace lemark
