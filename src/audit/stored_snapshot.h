#pragma once

#include <map>

#include "audit/worker_pool.h"
#include "common/temporary_directory.h"
#include "snapshot/snapshot_store.h"

namespace lemark {

// A snapshot whose files are only read, and may be in several directories.
struct StoredSnapshot : Snapshot {
  std::map<PieceId, std::filesystem::path> piece_paths;  // Including that of the manifest.
  std::shared_ptr<const TemporaryDirectory> temporary_directory;

  const Checkpoint& get_checkpoint() const { return manifest.log.checkpoint; }
  const ConfigurationHistory& get_configurations() const {
    return manifest.summary.configuration_state.history;
  }
  std::set<PieceId> list_all_pieces() const;
  // Throws Error(corrupt_data) if the file does not match `piece`.
  Bytes read_piece(const PieceId& piece) const;
};
using SharedStoredSnapshot = std::shared_ptr<const StoredSnapshot>;

// compute_piece_id in bounded memory.
PieceId compute_file_piece_id(const std::filesystem::path& path);

// Both read only the manifest and its links, and throw an Error unless it verifies. Call locate_pieces next.
StoredSnapshot open_snapshot(const SnapshotId& id, const std::filesystem::path& piece_directory);
StoredSnapshot open_certified_snapshot(const Configuration& genesis, const SnapshotProof& proof,
                                       const std::filesystem::path& piece_directory);
// Sets the path of each piece to its first intact copy. Throws Error(corrupt_data) if one has none.
void locate_pieces(WorkerPool& pool, const std::vector<std::filesystem::path>& piece_directories,
                   StoredSnapshot& snapshot);

// Durably adds the pieces that `piece_directory` lacks or holds damaged.
void copy_pieces(WorkerPool& pool, const StoredSnapshot& snapshot,
                 const std::filesystem::path& piece_directory);

}  // namespace lemark
