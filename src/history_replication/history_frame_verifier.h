#pragma once

#include "receipt/configuration_history.h"
#include "wire/frame.h"

namespace lemark {

// Verifies the parts of old frames that no leaf covers: the version, the previous term, the leader's
// proposal, and the skipped transfers. One thread at a time calls it.
class HistoryFrameVerifier {
 public:
  // `version_4_index` is the first index of format version 4, or empty if no such entry has committed.
  // `version_5_index` is that of version 5, or 0.
  HistoryFrameVerifier(std::shared_ptr<const ConfigurationHistory> configurations,
                       std::optional<LogIndex> version_4_index, LogIndex version_5_index)
      : configurations_(std::move(configurations)),
        version_4_index_(version_4_index),
        version_5_index_(version_5_index) {}

  // Throws an Error if `frame` or one of its predecessors was altered. Frames are passed in index order.
  void verify_frame(const SharedFrame& frame);

 private:
  void verify_proposal(const CheckpointProposal& proposal);
  void verify_attested_skips(const Frame& frame);
  bool is_leader_signature(ByteView statement, const Signature& signature);

  std::shared_ptr<const ConfigurationHistory> configurations_;
  std::optional<LogIndex> version_4_index_;
  LogIndex version_5_index_;
  const Configuration* leader_configuration_ = nullptr;  // With leader_, the signer of the last proposal.
  ReplicaId leader_ = no_replica;
  const Configuration* current_configuration_ = nullptr;  // Null until a checkpoint names it.
  std::vector<SharedFrame> pending_frames_;  // They have skipped transfers, and wait for that checkpoint.
};

}  // namespace lemark
