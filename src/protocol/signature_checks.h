#pragma once

// Checks of replicas' signatures against the configuration that a checkpoint names. Each throws
// Error(bad_signature), or Error(not_found) if the replica does not know that configuration yet.

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

class SignatureChecks {
 public:
  SignatureChecks(Runtime& runtime, const Consensus& consensus, const ConfigurationChain& configurations)
      : runtime_(runtime), consensus_(consensus), configurations_(configurations) {}

  void verify_replica_signature(const Checkpoint& checkpoint, ReplicaId replica, ByteView message,
                                const Signature& signature) const;
  void verify_election(const ElectionCertificate& election) const;
  // `election` is the verified election of the proposal's term.
  void verify_proposal(const ElectionCertificate& election, const CheckpointProposal& proposal) const;
  void verify_skip_attestation(const ElectionCertificate& election, const Frame& frame,
                               std::span<const SharedBatch> batches) const;
  // Returns the signers.
  ReplicaSet verify_certificate(const CommitCertificate& certificate) const;

 private:
  const Configuration& get_signing_configuration(const Checkpoint& checkpoint) const;
  void reject_retired_configuration(const Checkpoint& checkpoint) const;
  bool is_quorum_for(const Checkpoint& checkpoint, ReplicaSet signers) const;

  Runtime& runtime_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
};

}  // namespace lemark
