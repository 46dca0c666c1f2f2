#pragma once

// Checks of replicas' signatures against the configuration. Each throws Error(bad_signature).

#include "replica/context.h"

namespace lemark {

void verify_replica_signature(const ReplicaContext& context, ReplicaId replica, ByteView message,
                              const Signature& signature);
void verify_election(const ReplicaContext& context, const ElectionCertificate& election);
// `election` is the verified election of the proposal's term.
void verify_proposal(const ReplicaContext& context, const ElectionCertificate& election,
                     const CheckpointProposal& proposal);
// Returns the signers.
ReplicaSet verify_certificate(const ReplicaContext& context, const CommitCertificate& certificate);

}  // namespace lemark
