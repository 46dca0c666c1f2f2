#pragma once

// The body of a `snapshot` entry. An empty body is a marker: every replica takes a snapshot at the
// next checkpoint entry. Any other body is a SnapshotAttestation, which records such a snapshot's digest.

#include <optional>

#include "receipt/checkpoint.h"
#include "receipt/merkle.h"

namespace lemark {

// Names an immutable file of a snapshot by its content.
struct PieceId {
  Digest digest{};  // SHA-256.
  uint64_t size = 0;

  auto operator<=>(const PieceId&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.digest, self.size); }
};

// What a replica signs once it has computed a snapshot from its own execution.
struct SnapshotId {
  EntryId last_id;  // The snapshot point.
  uint64_t configuration_number = 0;
  PieceId manifest;

  bool operator==(const SnapshotId&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.last_id, self.configuration_number, self.manifest);
  }
};

struct SnapshotAttestation {
  SnapshotId snapshot;
  std::vector<ReplicaSignature> signatures;

  static auto tie_fields(auto& self) { return std::tie(self.snapshot, self.signatures); }
};

// Proves that a snapshot's attestation is a committed entry.
struct SnapshotProof {
  Bytes leaf;
  MerkleProof inclusion_proof;
  CommitCertificate certificate;
  // The leader's signature of the snapshot point. No leaf holds it, so the manifest cannot.
  Signature proposal_signature{};

  // Returns the attestation in `leaf`, unverified. Throws Error(invalid_argument).
  SnapshotAttestation parse_attestation() const;
  static auto tie_fields(auto& self) {
    return std::tie(self.leaf, self.inclusion_proof, self.certificate, self.proposal_signature);
  }
};

Bytes encode_snapshot_statement(std::string_view origin, const SnapshotId& snapshot);

// A marker asks for a manifest of the active format version: by that byte, or by an empty body for version 1.
Bytes encode_snapshot_marker(uint8_t format_version);

// Returns nullopt for a marker. Throws Error(invalid_argument).
std::optional<SnapshotAttestation> parse_snapshot_entry(ByteView body);

// Throws Error(invalid_argument) unless a majority of the voters of `configuration` signed the snapshot.
void verify_snapshot_attestation(const Configuration& configuration, const SnapshotAttestation& attestation);

}  // namespace lemark
