#pragma once

#include "liveness/backlog_monitor.h"
#include "pipeline/block_cache.h"

namespace lemark {

// Carries an origin's blocks to the voters that neither lead nor lag: directly, or through one relay per
// site. A relay forwards a block before it verifies it, so the block still arrives before the frame that
// names it.
class BlockRouter {
 public:
  BlockRouter(const Runtime& runtime, const Consensus& consensus, const ConfigurationChain& configurations,
              Messenger& messenger, const LeaderMonitor& leader_monitor, const LinkMonitor& link_monitor,
              const BacklogMonitor& backlog_monitor, BlockCache& block_cache)
      : runtime_(runtime),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        link_monitor_(link_monitor),
        backlog_monitor_(backlog_monitor),
        block_cache_(block_cache) {}

  // `block` is this replica's own.
  void share_block(const SharedBlock& block);

  void handle_message(const Cause& cause, const BlockDelivery& message);

 private:
  // By site. The keys point into `configuration`.
  std::map<std::string_view, std::vector<ReplicaId>> list_receivers(const Configuration& configuration,
                                                                    ReplicaId origin) const;
  // Returns no_replica if none of `receivers` is fit.
  ReplicaId select_relay(const std::vector<ReplicaId>& receivers) const;

  const Runtime& runtime_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  const LinkMonitor& link_monitor_;
  const BacklogMonitor& backlog_monitor_;
  BlockCache& block_cache_;
  uint64_t block_count_ = 0;
};

}  // namespace lemark
