#pragma once

#include <set>

#include "io/file_system.h"
#include "wire/snapshot_entry.h"

namespace lemark {

PieceId compute_piece_id(ByteView content);

// A directory of immutable files, each named by the SHA-256 of its content. A file has its name only
// once its content is durable. A cheap value type; reads are thread-safe, and one thread writes.
class PieceStore {
 public:
  PieceStore(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(&file_system), directory_(std::move(directory)) {}

  // The name is durable after sync_names.
  PieceId write_piece(ByteView content) const;
  // Requires id == compute_piece_id(content).
  void write_piece(const PieceId& id, ByteView content) const;
  void sync_names() const;
  void remove_other_pieces(const std::set<PieceId>& retained_pieces) const;

  bool has_piece(const PieceId& id) const;
  // Calls reject_piece if the content does not match `id`.
  Bytes read_piece(const PieceId& id) const;
  // The caller verifies the result. Calls reject_piece if the file has another size than `id`.
  Bytes read_range(const PieceId& id, uint64_t offset, size_t size) const;
  // Removes a corrupt piece, so that it is fetched or computed again, and throws Error(corrupt_data).
  [[noreturn]] void reject_piece(const PieceId& id) const;

 private:
  std::filesystem::path get_path(const PieceId& id) const;

  FileSystem* file_system_;
  std::filesystem::path directory_;
};

}  // namespace lemark
