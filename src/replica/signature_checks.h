#pragma once

// Checks of replicas' signatures against the configuration that a checkpoint names. Each throws
// Error(bad_signature), or Error(not_found) if the replica does not know that configuration yet.

#include "replica/context.h"

namespace lemark {

void verify_replica_signature(const ReplicaContext& context, const Checkpoint& checkpoint, ReplicaId replica,
                              ByteView message, const Signature& signature);
void verify_election(const ReplicaContext& context, const ElectionCertificate& election);
// `election` is the verified election of the proposal's term.
void verify_proposal(const ReplicaContext& context, const ElectionCertificate& election,
                     const CheckpointProposal& proposal);
// Returns the signers.
ReplicaSet verify_certificate(const ReplicaContext& context, const CommitCertificate& certificate);

}  // namespace lemark
