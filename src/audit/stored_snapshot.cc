#include "audit/stored_snapshot.h"

#include "common/text.h"

namespace lemark {
namespace {

bool is_intact_piece(const std::filesystem::path& path, const PieceId& piece) {
  const Result<PieceId> result = capture_error([&] { return compute_file_piece_id(path); });
  return std::holds_alternative<PieceId>(result) && std::get<PieceId>(result) == piece;
}

std::filesystem::path find_intact_piece(const std::vector<std::filesystem::path>& directories,
                                        const PieceId& piece) {
  for (const std::filesystem::path& directory : directories) {
    if (std::filesystem::path path = directory / to_hex(piece.digest); is_intact_piece(path, piece))
      return path;
  }
  throw_error(ErrorCode::corrupt_data, "piece {} is missing or does not match its digest",
              to_hex(piece.digest));
}

}  // namespace

std::set<PieceId> StoredSnapshot::list_all_pieces() const {
  std::set<PieceId> pieces = manifest.list_pieces();
  pieces.insert(id.manifest);
  return pieces;
}

Bytes StoredSnapshot::read_piece(const PieceId& piece) const {
  const std::filesystem::path& path = piece_paths.at(piece);
  const auto file = get_posix_file_system().open_file(path, OpenMode::read_only);
  if (file->get_size() == piece.size) {
    Bytes content = read_file_range(*file, 0, piece.size);
    if (compute_piece_id(content) == piece) return content;
  }
  throw_error(ErrorCode::corrupt_data, "{} does not match its digest", path.string());
}

PieceId compute_file_piece_id(const std::filesystem::path& path) {
  constexpr uint64_t read_bytes = 32 * piece_block_bytes;
  const auto file = get_posix_file_system().open_file(path, OpenMode::read_only);
  const uint64_t size = file->get_size();
  std::vector<Digest> digests;
  for (uint64_t offset = 0; offset < size; offset += read_bytes) {
    std::ranges::copy(hash_piece_blocks(read_file_range(*file, offset, std::min(read_bytes, size - offset))),
                      std::back_inserter(digests));
  }
  return combine_block_digests(digests, size);
}

StoredSnapshot open_snapshot(const SnapshotId& id, const std::filesystem::path& piece_directory) {
  if (id.manifest.size > max_manifest_bytes)
    throw_error(ErrorCode::corrupt_data, "the snapshot's manifest has {} bytes", id.manifest.size);
  StoredSnapshot snapshot{{id}, {{id.manifest, piece_directory / to_hex(id.manifest.digest)}}};
  snapshot.manifest = parse_manifest(snapshot.read_piece(id.manifest));
  for (const PieceId& piece : snapshot.manifest.link_pieces)
    snapshot.piece_paths[piece] = piece_directory / to_hex(piece.digest);
  const PieceReader read_piece = std::bind_front(&StoredSnapshot::read_piece, &snapshot);
  // The encoding of genesis lacks this field. open_certified_snapshot checks that of the caller.
  Configuration genesis = snapshot.get_configurations().get_genesis();
  genesis.expects_drill = true;
  load_links(snapshot.manifest, ConfigurationHistory(std::move(genesis)), read_piece);
  return snapshot;
}

StoredSnapshot open_certified_snapshot(const Configuration& genesis, const SnapshotProof& proof,
                                       const std::filesystem::path& piece_directory) {
  StoredSnapshot snapshot = open_snapshot(proof.parse_attestation().snapshot, piece_directory);
  const ConfigurationHistory& history = snapshot.get_configurations();
  if (history.is_drill() && !genesis.expects_drill)
    throw_error(ErrorCode::permission_denied, "the snapshot is from a recovery DRILL");
  verify_manifest(history.get_genesis() == genesis ? history : ConfigurationHistory(genesis), proof,
                  snapshot.read_piece(snapshot.id.manifest));
  return snapshot;
}

void locate_pieces(WorkerPool& pool, const std::vector<std::filesystem::path>& piece_directories,
                   StoredSnapshot& snapshot) {
  snapshot.manifest.keys.load_runs([&](const PieceId& piece) {
    snapshot.piece_paths[piece] = find_intact_piece(piece_directories, piece);
    return snapshot.read_piece(piece);
  });
  for (const PieceId& piece : snapshot.list_all_pieces()) snapshot.piece_paths.try_emplace(piece);
  visit_on_pool(pool, snapshot.piece_paths,
                [&](auto& entry) { entry.second = find_intact_piece(piece_directories, entry.first); });
}

void copy_pieces(WorkerPool& pool, const StoredSnapshot& snapshot,
                 const std::filesystem::path& piece_directory) {
  get_posix_file_system().create_directories(piece_directory);
  const PieceStore store(get_posix_file_system(), piece_directory);
  visit_on_pool(pool, snapshot.piece_paths, [&](const auto& entry) {
    const PieceId& piece = entry.first;
    if (!is_intact_piece(piece_directory / to_hex(piece.digest), piece))
      store.write_piece(piece, snapshot.read_piece(piece));
  });
  store.sync_names();
}

}  // namespace lemark
