#include "snapshot/manifest.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t manifest_version = 1;

void verify_proposal_signature(const Manifest& manifest, const Signature& signature) {
  const auto& [checkpoint, election, terms] = manifest.log;
  const Configuration& configuration =
      manifest.summary.configuration_state.history.get_certifying_configuration(checkpoint);
  verify_replica_signatures(configuration, encode_proposal_statement(configuration.origin, checkpoint),
                            {{election.ballot.candidate, signature}});
}

}  // namespace

std::set<PieceId> Manifest::list_pieces() const {
  std::set<PieceId> pieces;
  for (const AccountGroupDescriptor& group : account_groups) pieces.insert({group.names, group.balances});
  for (const RunDescriptor& run : references.runs) pieces.insert({run.records, run.filter});
  return pieces;
}

Bytes encode_manifest(const Manifest& manifest) { return encode_fields(manifest_version, manifest); }

Manifest parse_manifest(ByteView encoded) {
  ByteReader reader(encoded);
  if (const auto version = reader.read_value<uint8_t>(); version != manifest_version) {
    throw_error(ErrorCode::invalid_argument, "manifest version is {}, expected {}", version,
                manifest_version);
  }
  auto manifest = decode_value<Manifest>(reader.get_remaining());
  manifest.log.terms.validate_runs();
  return manifest;
}

Manifest verify_manifest(const Configuration& genesis, const SnapshotProof& proof,
                         ByteView encoded_manifest) {
  const Leaf leaf = parse_leaf(proof.leaf);
  const SnapshotAttestation attestation = proof.parse_attestation();
  if (compute_piece_id(encoded_manifest) != attestation.snapshot.manifest) {
    throw_error(ErrorCode::bad_signature, "manifest does not match the digest in entry {}",
                format_transaction_id(leaf.id));
  }
  Manifest manifest = parse_manifest(encoded_manifest);
  verify_configuration_state(genesis, manifest.summary.configuration_state);
  const Configuration& configuration = manifest.summary.configuration_state.configuration;
  const Checkpoint& checkpoint = proof.certificate.checkpoint;
  verify_commit_certificate(
      manifest.summary.configuration_state.history.get_certifying_configuration(checkpoint),
      proof.certificate);
  verify_inclusion(hash_leaf(proof.leaf), leaf.id.index, checkpoint.get_tree_size(), proof.inclusion_proof,
                   checkpoint.root);
  verify_snapshot_attestation(configuration, attestation);
  verify_proposal_signature(manifest, proof.proposal_signature);
  return manifest;
}

}  // namespace lemark
