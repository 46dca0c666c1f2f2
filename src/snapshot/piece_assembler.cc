#include "snapshot/piece_assembler.h"

#include <algorithm>

#include "common/codec.h"
#include "common/text.h"
#include "snapshot/piece_store.h"

namespace lemark {

Bytes AssembledPiece::verify_content() const {
  Bytes content;
  content.reserve(id.size);
  for (const SharedBytes& chunk : chunks) ByteWriter(content).write_raw(chunk.get_view());
  if (compute_piece_id(content) != id) {
    throw_error(ErrorCode::corrupt_data, "piece {} does not match its digest", to_hex(id.digest));
  }
  return content;
}

PieceAssembler::PieceAssembler(uint64_t download_id, size_t chunk_bytes)
    : download_id_(download_id), chunk_bytes_(std::clamp<size_t>(chunk_bytes, 1, max_chunk_bytes)) {}

std::optional<ChunkRequest> PieceAssembler::take_next_request(ReplicaId source) {
  auto& [pieces, requests] = sources_.at(source);
  if (requests.size() >= max_requested_chunk_count) return std::nullopt;
  auto piece = std::ranges::find_if(
      pieces, [](const auto& entry) { return entry.second.requested_bytes < entry.first.size; });
  if (piece == pieces.end()) {
    if (queue_.empty() || contains_replica(queue_.front().excluded_sources, source)) return std::nullopt;
    piece = pieces.emplace(queue_.front().id, PartialPiece{queue_.front().excluded_sources}).first;
    queue_.pop_front();
  }
  uint64_t& offset = piece->second.requested_bytes;
  const auto size = static_cast<uint32_t>(std::min<uint64_t>(chunk_bytes_, piece->first.size - offset));
  return requests.emplace_back(
      ChunkRequest{download_id_, piece->first, std::exchange(offset, offset + size), size});
}

bool PieceAssembler::accept_chunk(ReplicaId source, const SnapshotChunk& chunk) {
  auto& [pieces, requests] = sources_.at(source);
  const size_t answered_count = std::erase_if(requests, [&](const ChunkRequest& request) {
    return request.piece == chunk.piece && request.offset == chunk.offset &&
           request.size == chunk.tail.size();
  });
  if (answered_count == 0) return false;
  auto& piece_chunks = pieces.at(chunk.piece).chunks;
  piece_chunks[chunk.offset] = chunk.tail;
  if (piece_chunks.size() * chunk_bytes_ < chunk.piece.size) return true;

  AssembledPiece& piece = complete_pieces_.emplace_back(AssembledPiece{chunk.piece});
  for (auto& [offset, bytes] : piece_chunks) piece.chunks.push_back(std::move(bytes));
  pieces.erase(chunk.piece);
  return true;
}

void PieceAssembler::reassign_piece(ReplicaId source, const PieceId& id) {
  auto& [pieces, requests] = sources_.at(source);
  const auto piece = pieces.extract(id);
  if (!piece) return;
  std::erase_if(requests, [&](const ChunkRequest& request) { return request.piece == piece.key(); });
  queue_.push_back({piece.key(), piece.mapped().excluded_sources | to_replica_set(source)});
}

void PieceAssembler::reassign_pieces(ReplicaId source) {
  const auto& pieces = sources_.at(source).pieces;
  while (!pieces.empty()) reassign_piece(source, pieces.begin()->first);
}

bool PieceAssembler::is_finished() const {
  return queue_.empty() &&
         std::ranges::all_of(sources_, [](const Source& source) { return source.pieces.empty(); });
}

}  // namespace lemark
