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

// Distributes pieces over sources, splits them into chunk requests, and collects the chunks in any order.
// All chunks of a piece come from one source, so a wrong digest identifies that source. It does no I/O.
class PieceAssembler {
 public:
  PieceAssembler(uint64_t download_id, size_t chunk_bytes);

  // `id` has a nonzero size.
  void add_piece(const PieceId& id) { queue_.push_back({id}); }
  // Returns nullopt if nothing remains for `source`, or it has max_requested_chunk_count outstanding.
  std::optional<ChunkRequest> take_next_request(ReplicaId source);
  const std::vector<ChunkRequest>& get_outstanding_requests(ReplicaId source) const {
    return sources_.at(source).outstanding_requests;
  }
  // Returns false, and does nothing, unless `chunk` answers an outstanding request in full.
  bool accept_chunk(ReplicaId source, const SnapshotChunk& chunk);
  // Leaves the piece to the other sources, if `source` has it in progress.
  void reassign_piece(ReplicaId source, const PieceId& id);
  void reassign_pieces(ReplicaId source);
  std::vector<AssembledPiece> take_complete_pieces() { return std::exchange(complete_pieces_, {}); }
  bool is_finished() const;

 private:
  struct QueuedPiece {
    PieceId id;
    ReplicaSet excluded_sources = 0;
  };
  struct PartialPiece {
    ReplicaSet excluded_sources = 0;
    uint64_t requested_bytes = 0;
    std::map<uint64_t, SharedBytes> chunks;  // By offset.
  };
  struct Source {
    std::map<PieceId, PartialPiece> pieces;
    std::vector<ChunkRequest> outstanding_requests;
  };

  uint64_t download_id_;
  size_t chunk_bytes_;
  std::deque<QueuedPiece> queue_;
  std::array<Source, max_replica_count> sources_;
  std::vector<AssembledPiece> complete_pieces_;
};

}  // namespace lemark
