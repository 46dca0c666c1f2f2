#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "wire/snapshot_messages.h"

namespace lemark {

// A piece's chunks in order, not yet checked against its ID.
struct AssembledPiece {
  PieceId id;
  std::vector<SharedBytes> chunks;

  // Throws Error(corrupt_data) unless the content matches `id`.
  Bytes verify_content() const;
};

// Splits pieces into chunk requests, and collects the chunks in any order. It does no I/O.
class PieceAssembler {
 public:
  PieceAssembler(uint64_t transfer_id, size_t chunk_bytes);

  // `id` has a nonzero size.
  void add_piece(const PieceId& id) { queue_.push_back(id); }
  // Returns nullopt if every chunk is requested, or max_requested_chunk_count are outstanding.
  std::optional<ChunkRequest> take_next_request();
  const std::vector<ChunkRequest>& get_outstanding_requests() const { return outstanding_requests_; }
  // Returns false, and does nothing, unless `chunk` answers an outstanding request in full.
  bool accept_chunk(const SnapshotChunk& chunk);
  std::vector<AssembledPiece> take_complete_pieces() { return std::exchange(complete_pieces_, {}); }
  bool is_finished() const { return queue_.empty() && outstanding_requests_.empty(); }

 private:
  uint64_t transfer_id_;
  size_t chunk_bytes_;
  std::deque<PieceId> queue_;
  uint64_t next_offset_ = 0;  // In queue_.front().
  std::vector<ChunkRequest> outstanding_requests_;
  std::map<PieceId, std::map<uint64_t, SharedBytes>> chunks_;  // By piece and offset.
  std::vector<AssembledPiece> complete_pieces_;
};

}  // namespace lemark
