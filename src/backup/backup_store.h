#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "archive/archive.h"
#include "backup/backup_manifest.h"

namespace lemark {

// The backups at one location. Pieces are named by their digests, so backups share them, and none is ever
// changed or removed. A backup exists once its manifest does, which is written last. Thread-safe.
class BackupStore {
 public:
  explicit BackupStore(std::shared_ptr<Archive> archive) : archive_(std::move(archive)) {}

  std::string get_location() const { return archive_->get_location(); }
  // The checkpoints of the backups, in increasing order.
  std::vector<EntryId> list_backups();
  BackupManifest read_manifest(EntryId checkpoint_id);
  void write_manifest(const BackupManifest& manifest);

  // Whether this object has written `piece`, or has_piece has found it.
  bool is_known_piece(const PieceId& piece) const;
  // Checks only its size.
  bool has_piece(const PieceId& piece);
  // Throws Error(corrupt_data) if it is absent or does not match its digest.
  Bytes read_piece(const PieceId& piece);
  // Requires piece == compute_piece_id(content).
  void write_piece(const PieceId& piece, ByteView content);

  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  // Also reads it back.
  void write_object(const std::string& name, ByteView content);

  const std::shared_ptr<Archive> archive_;
  std::atomic<uint64_t> transferred_bytes_ = 0;  // Of the pieces that were written or read.
  mutable std::mutex mutex_;
  std::set<PieceId> known_pieces_;
};

}  // namespace lemark
