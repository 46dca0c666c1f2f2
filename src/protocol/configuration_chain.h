#pragma once

#include <memory>

#include "receipt/configuration_history.h"

namespace lemark {

// The longest chain of configurations that the replica has verified: from its options, its log or a peer.
//
// It can be ahead of the log. A lagging or new replica needs it to find its peers and to verify their
// certificates. It never decides a quorum: that is always the one of a checkpoint in the log.
class ConfigurationChain {
 public:
  explicit ConfigurationChain(ConfigurationHistory history)
      : history_(std::make_shared<const ConfigurationHistory>(std::move(history))),
        replicas_(history_->get_latest().get_replica_set()) {}

  const std::shared_ptr<const ConfigurationHistory>& get_configurations() const { return history_; }
  std::shared_ptr<const Configuration> get_latest() const { return {history_, &history_->get_latest()}; }
  bool has_replica(ReplicaId replica) const { return contains_replica(replicas_, replica); }

  // Has no effect unless the verified `history` is longer.
  void adopt_configurations(std::shared_ptr<const ConfigurationHistory> history) {
    if (history->get_latest().number <= history_->get_latest().number) return;
    history_ = std::move(history);
    replicas_ = history_->get_latest().get_replica_set();
  }

 private:
  std::shared_ptr<const ConfigurationHistory> history_;
  ReplicaSet replicas_;
};

}  // namespace lemark
