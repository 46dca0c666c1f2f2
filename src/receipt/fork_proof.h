#pragma once

#include "receipt/configuration_history.h"
#include "receipt/merkle.h"

namespace lemark {

// Two certificates that no single log can hold: their terms fall as their indexes rise, or the longer tree
// does not begin with the shorter one.
struct ForkProof {
  CommitCertificate shorter;
  CommitCertificate longer;  // Its tree is at least as large.
  Digest prefix_root{};      // Of the longer tree, at the size of the shorter one. Unused if the terms fall.
  MerkleProof consistency_proof;  // From prefix_root to the longer tree.

  static auto tie_fields(auto& self) {
    return std::tie(self.shorter, self.longer, self.prefix_root, self.consistency_proof);
  }
};

// Returns a proof if the checkpoints alone show a conflict. Verifies no signature.
std::optional<ForkProof> find_fork(const CommitCertificate& first, const CommitCertificate& second);
// The same, but finds any conflict. `read_node` reads the tree of `longer`.
std::optional<ForkProof> find_fork(const CommitCertificate& shorter, const CommitCertificate& longer,
                                   const NodeReader& read_node);

// Returns the replicas that signed both certificates. Throws an Error unless `proof` shows a fork of the
// ledger that the latest configuration of `history` runs:
//   - A disaster recovery has resolved every fork before it, so both certificates must be later.
//   - Each needs a signer that is still a replica, so that leaked keys of removed replicas cannot stop a
//   ledger.
ReplicaSet verify_fork_proof(const ConfigurationHistory& history, const ForkProof& proof);

// For logs and error messages.
std::string describe_fork(const ForkProof& proof);

}  // namespace lemark
