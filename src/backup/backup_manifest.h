#pragma once

// The root object of a backup. docs/backups.md has the layout of a location.

#include "receipt/configuration_history.h"
#include "wire/snapshot_entry.h"

namespace lemark {

// Consecutive frames, each with a u32 length.
struct BackupChunk {
  MerkleFrontier start;  // Of the entries before it, so that a later backup can begin with this chunk.
  LogIndex last_index = 0;
  PieceId piece;

  static auto tie_fields(auto& self) { return std::tie(self.start, self.last_index, self.piece); }
};

struct BackupManifest {
  Bytes genesis_file;
  Bytes history_file;
  CommitCertificate certificate;  // Of the checkpoint that the backup covers.
  Timestamp ledger_time = 0;      // Of that checkpoint.
  // They end at the checkpoint. They start after the snapshot, or earlier if the archives end earlier.
  std::vector<BackupChunk> chunks;
  MerkleFrontier end;
  std::optional<SnapshotProof> snapshot_proof;
  std::vector<PieceId> snapshot_pieces;
  Bytes certified_catalog;  // May be empty.

  EntryId get_checkpoint_id() const { return certificate.checkpoint.id; }
  // The earlier entries are only in the archives.
  LogIndex get_first_index() const { return chunks.front().start.tree_size; }
  // Verifies the links against the backup's own genesis.
  ConfigurationHistory parse_history() const;

  static auto tie_fields(auto& self) {
    return std::tie(self.genesis_file, self.history_file, self.certificate, self.ledger_time, self.chunks,
                    self.end, self.snapshot_proof, self.snapshot_pieces, self.certified_catalog);
  }
};

Bytes encode_backup_manifest(const BackupManifest& manifest);
// Checks the checksum and the structure, but no signature. Throws Error(corrupt_data) for damage, and
// Error(invalid_argument) for another version or structure.
BackupManifest parse_backup_manifest(ByteView encoded);

}  // namespace lemark
