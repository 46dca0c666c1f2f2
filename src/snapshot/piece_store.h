#pragma once

#include <functional>
#include <set>

#include "io/file_system.h"
#include "wire/snapshot_entry.h"

namespace lemark {

// A piece's digest is the SHA-256 of the SHA-256 digests of its blocks, which are hashed in parallel.
constexpr size_t piece_block_bytes = 10'240;

std::vector<Digest> hash_piece_blocks(ByteView content);
PieceId combine_block_digests(std::span<const Digest> block_digests, uint64_t piece_size);
PieceId compute_piece_id(ByteView content);
bool is_piece_name(std::string_view name);

// Returns the content of a piece, verified against its digest.
using PieceReader = std::function<Bytes(const PieceId&)>;

// A directory of immutable files, each named by the digest of its content. A file has its name only
// once its content is durable. Copies are cheap and share their state. Thread-safe.
class PieceStore {
 public:
  PieceStore(FileSystem& file_system, std::filesystem::path directory);

  // The name is durable after sync_names.
  PieceId write_piece(ByteView content) const;
  // Requires id == compute_piece_id(content). It replaces a damaged piece.
  void write_piece(const PieceId& id, ByteView content) const;
  void sync_names() const;
  void remove_other_pieces(const std::set<PieceId>& retained_pieces) const;

  bool has_any_piece() const;
  // Returns those of `pieces` that have no file or are damaged.
  std::vector<PieceId> list_missing_pieces(const std::set<PieceId>& pieces) const;
  // If the content does not match `id`, removes the piece and throws Error(corrupt_data).
  Bytes read_piece(const PieceId& id) const;
  // The caller verifies the result. Throws Error(corrupt_data) if the file is absent or too short.
  Bytes read_range(const PieceId& id, uint64_t offset, size_t size) const;
  // Throws Error(not_found) if the file is absent.
  std::shared_ptr<const File> open_piece(const PieceId& id) const;
  uint64_t get_write_count() const;
  uint64_t get_written_bytes() const;

  // After it, each existing piece is unverified until it is rewritten or verify_piece has read it.
  void mark_all_unverified() const;
  std::vector<PieceId> list_unverified_pieces(const std::set<PieceId>& pieces) const;
  // Removes the piece if its content does not match `id`.
  void verify_piece(const PieceId& id) const;

  // A damaged piece keeps its file until a peer's copy replaces it, so that a restart still finds a
  // complete snapshot.
  void mark_damaged(const PieceId& id) const;
  bool has_damaged_piece() const;
  std::set<PieceId> get_damaged_pieces() const;
  void clear_damage_marks(const std::set<PieceId>& pieces) const;
  // It only renames them, since a read error also marks a piece.
  void remove_damaged_pieces() const;
  // Takes back each renamed piece that is readable and intact, and deletes each that is readable and is not.
  void restore_unreadable_pieces() const;

 private:
  struct State;

  std::filesystem::path get_path(const PieceId& id) const;

  std::shared_ptr<State> state_;
};

}  // namespace lemark
