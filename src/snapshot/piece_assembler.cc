#include "snapshot/piece_assembler.h"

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

PieceAssembler::PieceAssembler(uint64_t transfer_id, size_t chunk_bytes)
    : transfer_id_(transfer_id), chunk_bytes_(std::clamp<size_t>(chunk_bytes, 1, max_chunk_bytes)) {}

std::optional<ChunkRequest> PieceAssembler::take_next_request() {
  if (queue_.empty() || outstanding_requests_.size() >= max_requested_chunk_count) return std::nullopt;
  const PieceId piece = queue_.front();
  const auto size = static_cast<uint32_t>(std::min<uint64_t>(chunk_bytes_, piece.size - next_offset_));
  outstanding_requests_.push_back({transfer_id_, piece, next_offset_, size});
  next_offset_ += size;
  if (next_offset_ == piece.size) {
    queue_.pop_front();
    next_offset_ = 0;
  }
  return outstanding_requests_.back();
}

bool PieceAssembler::accept_chunk(const SnapshotChunk& chunk) {
  const size_t answered_count = std::erase_if(outstanding_requests_, [&](const ChunkRequest& request) {
    return request.piece == chunk.piece && request.offset == chunk.offset &&
           request.size == chunk.tail.size();
  });
  if (answered_count == 0) return false;
  auto& piece_chunks = chunks_[chunk.piece];
  piece_chunks[chunk.offset] = chunk.tail;
  if (piece_chunks.size() * chunk_bytes_ < chunk.piece.size) return true;

  AssembledPiece& piece = complete_pieces_.emplace_back(AssembledPiece{chunk.piece});
  for (auto& [offset, bytes] : piece_chunks) piece.chunks.push_back(std::move(bytes));
  chunks_.erase(chunk.piece);
  return true;
}

}  // namespace lemark
