#pragma once

#include <memory>

#include "consensus/consensus.h"
#include "receipt/configuration_history.h"

namespace lemark {

// The longest chain of configurations that the replica has verified: from its options, its log or a peer.
//
// It can be ahead of the log. A lagging or new replica needs it to find its peers and to verify their
// certificates. It never decides a quorum: that is always the one of a checkpoint in the log.
class ConfigurationChain {
 public:
  ConfigurationChain(ConfigurationHistory history, Consensus& consensus) : consensus_(consensus) {
    adopt_configurations(std::make_shared<const ConfigurationHistory>(std::move(history)));
  }

  const std::shared_ptr<const ConfigurationHistory>& get_configurations() const { return history_; }
  std::shared_ptr<const Configuration> get_latest() const { return {history_, &history_->get_latest()}; }
  bool has_replica(ReplicaId replica) const { return contains_replica(replicas_, replica); }

  // Has no effect unless the verified `history` is longer.
  void adopt_configurations(std::shared_ptr<const ConfigurationHistory> history) {
    if (history_ && history->get_latest().number <= history_->get_latest().number) return;
    history_ = std::move(history);
    replicas_ = history_->get_latest().get_replica_set();
    consensus_.set_reassigned_ids(history_->list_reassigned_ids());
  }

 private:
  Consensus& consensus_;
  std::shared_ptr<const ConfigurationHistory> history_;
  ReplicaSet replicas_ = 0;
};

}  // namespace lemark
