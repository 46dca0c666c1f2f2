#pragma once

#include "common/codec.h"
#include "wire/snapshot_entry.h"

namespace lemark::simulation {

// Rewrites the leaf of `proof`, so that it attests `manifest`. Its signatures and Merkle path stay unchanged.
inline void replace_attested_manifest(SnapshotProof& proof, const PieceId& manifest) {
  SnapshotAttestation attestation = proof.parse_attestation();
  attestation.snapshot.manifest = manifest;
  const Bytes body = encode_fields(attestation);
  Leaf leaf = parse_leaf(proof.leaf);
  leaf.body = ByteView(body);
  proof.leaf.clear();
  append_leaf(leaf, proof.leaf);
}

}  // namespace lemark::simulation
