#include "backup/backup_manifest.h"

#include <bit>

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view backup_header = "lemark/backup/v1";

void validate_frontier(const MerkleFrontier& frontier, uint64_t expected_size) {
  if (frontier.tree_size != expected_size || expected_size == 0 || expected_size > INT64_MAX ||
      std::cmp_not_equal(frontier.nodes.size(), std::popcount(expected_size))) {
    throw_error(ErrorCode::invalid_argument,
                "a frontier of {} entries has {} nodes, expected one of {} entries", frontier.tree_size,
                frontier.nodes.size(), expected_size);
  }
}

}  // namespace

ConfigurationHistory BackupManifest::parse_history() const {
  return parse_configuration_history(parse_genesis(to_string_view(genesis_file)),
                                     to_string_view(history_file));
}

Bytes encode_backup_manifest(const BackupManifest& manifest) {
  Bytes encoded = encode_fields(backup_header, manifest);
  const Digest checksum = compute_sha256({encoded});
  ByteWriter(encoded).write_raw(checksum);
  return encoded;
}

BackupManifest parse_backup_manifest(ByteView encoded) {
  const ByteView content = encoded.first(encoded.size() - std::min(encoded.size(), sizeof(Digest)));
  if (!std::ranges::equal(compute_sha256({content}), encoded.subspan(content.size())))
    throw_error(ErrorCode::corrupt_data, "the manifest does not match its checksum");
  ByteReader reader(content);
  if (const auto header = reader.read_value<std::string_view>(); header != backup_header) {
    throw_error(ErrorCode::invalid_argument, "the manifest has the format {}, expected {}",
                quote_text(header), backup_header);
  }
  auto manifest = decode_value<BackupManifest>(reader.get_remaining());
  if (manifest.chunks.empty()) throw_error(ErrorCode::invalid_argument, "the manifest lists no frames");
  uint64_t tree_size = manifest.get_first_index();
  for (const BackupChunk& chunk : manifest.chunks)
    validate_frontier(chunk.start, std::exchange(tree_size, chunk.last_index + 1));
  validate_frontier(manifest.end, tree_size);
  validate_frontier(manifest.end, manifest.certificate.checkpoint.get_tree_size());
  return manifest;
}

}  // namespace lemark
