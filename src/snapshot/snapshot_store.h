#pragma once

#include "common/parallel_loop.h"
#include "snapshot/manifest.h"
#include "snapshot/run_tree.h"

namespace lemark {

// A snapshot's pieces are not deleted while a SharedSnapshot from SnapshotStore points to it.
struct Snapshot {
  SnapshotId id;
  Manifest manifest;
};
using SharedSnapshot = std::shared_ptr<const Snapshot>;

struct BuiltSnapshot {
  SharedSnapshot snapshot;
  SharedStoredReferences references;  // Keeps the pieces too.
};

// What the snapshot builder starts from.
struct BuilderState {
  SharedSnapshot snapshot;  // Null for an empty ledger.
  AccountImage accounts;
  RunTree runs;
  KeyLevels keys;
  TableImage tables;
};

struct LoadedSnapshot {
  Ledger ledger;
  BuilderState builder_state;
};

struct CertifiedSnapshot {
  SharedSnapshot snapshot;
  SnapshotProof proof;
};

// Returns the unverified proof of the saved snapshot in `directory`.
SnapshotProof read_snapshot_proof(FileSystem& file_system, const std::filesystem::path& directory);
// Returns the genesis that the saved snapshot in `directory` states, and changes no file. Throws an Error if
// there is none, or its manifest is damaged.
Configuration read_snapshot_genesis(FileSystem& file_system, const std::filesystem::path& directory);

// Throws Error(invalid_argument) if a later build has written the saved snapshot in `directory`. Damage
// passes.
void reject_later_snapshot_format(FileSystem& file_system, const std::filesystem::path& directory);

// The directory of snapshots: pieces/, and the file `certified` with the proof of the latest certified
// snapshot. Replacing that file is the only step that changes what a restart loads, so a crash at any
// point leaves a complete snapshot. One thread at a time calls the methods.
class SnapshotStore {
 public:
  // Creates `directory` if it is missing.
  SnapshotStore(FileSystem& file_system, std::filesystem::path directory);

  // Copies of the result may be used from any thread.
  const PieceStore& get_pieces() const { return pieces_; }

  // Writes the snapshot that results from `delta`. Deltas come in order, from the builder's state on.
  // After Error(corrupt_data), a run is damaged and the builder's state is unchanged.
  BuiltSnapshot build_snapshot(LogSummary log, const LedgerDelta& delta);
  void reset_builder(BuilderState state) { builder_state_ = std::move(state); }

  // Protects the pieces of a snapshot that the caller has verified from deletion.
  SharedSnapshot register_snapshot(const SnapshotId& id, Manifest manifest);
  // Verifies and stores a manifest, and protects its pieces, present or not, from deletion.
  CertifiedSnapshot add_manifest(const ConfigurationHistory& known, const SnapshotProof& proof,
                                 ByteView encoded_manifest);
  // Extends a result of add_manifest by the runs of permanent keys. Requires the pieces of its KeyDirectory.
  CertifiedSnapshot load_key_directory(const CertifiedSnapshot& certified);
  std::vector<PieceId> list_missing_pieces(const Snapshot& snapshot) const;
  // Throws Error(not_found) unless list_missing_pieces is empty.
  void require_all_pieces(const Snapshot& snapshot) const;
  // Throws an Error if a piece is missing, or one of accounts is corrupt. Runs are verified on use.
  LoadedSnapshot load_snapshot(const SharedSnapshot& snapshot, uint64_t hash_seed,
                               const ParallelLoop& run_loop = run_serial_loop) const;
  // The same, but it needs only the pieces of Manifest::visit_resident_pieces. Lookups need the rest.
  LoadedSnapshot load_resident_state(const SharedSnapshot& snapshot, uint64_t hash_seed,
                                     const ParallelLoop& run_loop) const;

  // Makes `certified` the snapshot that read_certified returns, durably, unless that is a
  // later one. Requires all of its pieces.
  void save_certified(const CertifiedSnapshot& certified);
  // Returns nullopt if no snapshot was saved. Throws an Error if the saved one does not verify.
  std::optional<CertifiedSnapshot> read_certified(const ConfigurationHistory& known);
  std::optional<CertifiedSnapshot> read_certified(const Configuration& genesis) {
    return read_certified(ConfigurationHistory(genesis));
  }

  void remove_unused_pieces();
  // True once enough pieces were written to amortise that pass over all of them.
  bool is_removal_due() const { return pieces_.get_write_count() >= next_removal_write_count_; }

 private:
  CertifiedSnapshot register_certified(const SnapshotProof& proof, Manifest manifest);
  PieceReader create_piece_reader() const { return std::bind_front(&PieceStore::read_piece, pieces_); }

  FileSystem& file_system_;
  std::filesystem::path directory_;
  PieceStore pieces_;
  BuilderState builder_state_;
  SharedSnapshot last_saved_;
  std::vector<std::weak_ptr<const Snapshot>> snapshots_;
  uint64_t next_removal_write_count_ = 0;
};

}  // namespace lemark
