#include "snapshot/manifest.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr size_t link_piece_target_bytes = size_t{1} << 20;

void verify_proposal_signature(const Manifest& manifest, const Signature& signature) {
  const auto& [checkpoint, election, terms] = manifest.log;
  const Configuration& configuration =
      manifest.summary.configuration_state.history.get_certifying_configuration(checkpoint);
  verify_replica_signatures(configuration, encode_proposal_statement(configuration.origin, checkpoint),
                            {{election.ballot.candidate, signature}});
}

// The fields that follow those of version 2.
void visit_later_fields(auto& manifest, const auto& visit_fields) {
  const uint8_t version = manifest.summary.manifest_version;
  if (version >= frozen_keys_manifest_version) visit_fields(manifest.summary.configuration_state.frozen_keys);
  if (version < permanent_keys_manifest_version) return;
  visit_fields(manifest.keys, manifest.table_pieces);
  std::apply(visit_fields, LedgerSummary::tie_version_4_fields(manifest.summary));
  if (version < format_version_5) return;
  std::apply(visit_fields, LedgerSummary::tie_version_5_fields(manifest.summary));
}

}  // namespace

void Manifest::visit_resident_pieces(const std::function<void(const PieceId&)>& visit_piece) const {
  std::ranges::for_each(link_pieces, visit_piece);
  for (const AccountGroupDescriptor& group : account_groups) {
    visit_piece(group.names);
    visit_piece(group.balances);
  }
  for (const TablePiece& piece : table_pieces) visit_piece(piece.id);
}

void Manifest::visit_pieces(const std::function<void(const PieceId&)>& visit_piece) const {
  visit_resident_pieces(visit_piece);
  for (const RunDescriptor& run : references.runs) {
    visit_piece(run.records);
    visit_piece(run.filter);
  }
  std::ranges::for_each(keys.pieces, visit_piece);
  for (const KeyRunDescriptor& run : *keys.runs) visit_piece(run.piece.id);
}

std::set<PieceId> Manifest::list_pieces() const {
  std::set<PieceId> pieces;
  visit_pieces([&](const PieceId& id) { pieces.insert(id); });
  return pieces;
}

Bytes encode_manifest(const Manifest& manifest) {
  const uint8_t version = manifest.summary.manifest_version;
  if (version == 1) return encode_fields(version, manifest);
  Manifest shortened = manifest;
  ConfigurationHistory& history = shortened.summary.configuration_state.history;
  history = history.copy_prefix(0);
  Bytes encoded = encode_fields(version, shortened, manifest.link_pieces);
  ByteWriter writer(encoded);
  visit_later_fields(manifest, [&](const auto&... fields) { writer.write_fields(fields...); });
  return encoded;
}

Manifest parse_manifest(ByteView encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read_value<uint8_t>();
  if (version == 0 || version > max_manifest_version)
    throw_error(ErrorCode::invalid_argument, "manifest version is {}, expected 1 to {}", version,
                max_manifest_version);
  auto manifest = reader.read_value<Manifest>();
  manifest.summary.manifest_version = version;
  if (version >= 2) reader.read_fields(manifest.link_pieces);
  visit_later_fields(manifest, [&](auto&... fields) { reader.read_fields(fields...); });
  reader.expect_end();
  if (manifest.summary.configuration_state.history.find_configuration(0) == nullptr)
    throw_error(ErrorCode::invalid_argument, "the manifest has no genesis");
  manifest.log.terms.validate_runs();
  return manifest;
}

std::vector<PieceId> write_link_pieces(const PieceStore& store, const ConfigurationHistory& history,
                                       const std::vector<PieceId>& previous_pieces) {
  std::vector<PieceId> pieces;
  for (uint64_t number = 1; number <= history.get_latest().number;) {
    const LinkPage page = history.get_page(number, link_piece_target_bytes);
    const Bytes content = encode_fields(page.links);
    const PieceId& id = pieces.emplace_back(compute_piece_id(content));
    if (std::ranges::count(previous_pieces, id) == 0) store.write_piece(id, content);
    number += page.links.size();
  }
  return pieces;
}

void load_links(Manifest& manifest, const ConfigurationHistory& known, const PieceReader& read_piece) {
  if (manifest.summary.manifest_version == 1) return;
  ConfigurationState& state = manifest.summary.configuration_state;
  ConfigurationHistory history = known.copy_prefix(state.configuration.number);
  uint64_t number = 0;
  for (const PieceId& piece : read_piece ? manifest.link_pieces : std::vector<PieceId>()) {
    for (const Bytes& link : decode_value<std::vector<Bytes>>(read_piece(piece))) {
      // `known` may have a link from an entry that never committed. Later snapshots need the committed one.
      if (++number <= history.get_latest().number) {
        history.replace_link(number, link);
      } else {
        history.append_link(to_string_view(link));
      }
    }
  }
  if (history.get_latest().number < state.configuration.number) {
    throw_error(ErrorCode::not_found, "the snapshot has configuration {}, but the history ends at {}",
                state.configuration.number, history.get_latest().number);
  }
  if (history.get_latest() != state.configuration || state.pending) {
    throw_error(ErrorCode::bad_signature, "configuration {} does not follow from genesis",
                state.configuration.number);
  }
  state = *make_configuration_state(std::move(history), state.frozen_keys);
}

Manifest verify_manifest(const ConfigurationHistory& known, const SnapshotProof& proof,
                         ByteView encoded_manifest, const PieceReader& read_piece) {
  const Leaf leaf = parse_leaf(proof.leaf);
  const SnapshotAttestation attestation = proof.parse_attestation();
  if (compute_piece_id(encoded_manifest) != attestation.snapshot.manifest) {
    throw_error(ErrorCode::bad_signature, "manifest does not match the digest in entry {}",
                format_transaction_id(leaf.id));
  }
  Manifest manifest = parse_manifest(encoded_manifest);
  if (manifest.summary.manifest_version == 1)
    verify_configuration_state(known.get_genesis(), manifest.summary.configuration_state);
  load_links(manifest, known, read_piece);
  const Configuration& configuration = manifest.summary.configuration_state.configuration;
  const Checkpoint& checkpoint = proof.certificate.checkpoint;
  verify_commit_certificate(
      manifest.summary.configuration_state.history.get_certifying_configuration(checkpoint),
      proof.certificate);
  verify_inclusion(hash_leaf(proof.leaf), leaf.id.index, checkpoint.get_tree_size(), proof.inclusion_proof,
                   checkpoint.root);
  verify_snapshot_attestation(configuration, attestation);
  verify_proposal_signature(manifest, proof.proposal_signature);
  if (read_piece) manifest.keys.load_runs(read_piece);
  return manifest;
}

}  // namespace lemark
