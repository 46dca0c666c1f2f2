#pragma once

#include "receipt/configuration_history.h"
#include "wire/frame.h"

namespace lemark {

// Verifies the parts of old frames that no leaf covers: the previous term, the leader's proposal, and the
// batches that created no entry. One thread at a time calls it.
class HistoryFrameVerifier {
 public:
  explicit HistoryFrameVerifier(std::shared_ptr<const ConfigurationHistory> configurations)
      : configurations_(std::move(configurations)) {}

  // Throws an Error if `frame` was altered.
  void verify_frame(const Frame& frame);

 private:
  void verify_proposal(const CheckpointProposal& proposal);

  std::shared_ptr<const ConfigurationHistory> configurations_;
  const Configuration* leader_configuration_ = nullptr;  // With leader_, the signer of the last proposal.
  ReplicaId leader_ = no_replica;
};

}  // namespace lemark
