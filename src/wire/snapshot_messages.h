#pragma once

// The peer messages that attest and transfer snapshots.

#include "wire/snapshot_entry.h"

namespace lemark {

constexpr size_t max_chunk_bytes = size_t{4} << 20;
// The chunks that a replica may request from one source at a time.
constexpr size_t max_requested_chunk_count = 8;

// Tells the leader which snapshot the sender has computed.
struct SnapshotSignature {
  static constexpr std::string_view name = "snapshot_signature";
  SnapshotId snapshot;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.snapshot, self.signature); }
};

// The sender holds a certified snapshot at `index`. Only a hint.
struct SnapshotAnnouncement {
  static constexpr std::string_view name = "snapshot_announcement";
  LogIndex index = 0;

  static auto tie_fields(auto& self) { return std::tie(self.index); }
};

struct SnapshotRequest {
  static constexpr std::string_view name = "snapshot_request";
  uint64_t download_id = 0;

  static auto tie_fields(auto& self) { return std::tie(self.download_id); }
};

// The sender keeps this snapshot's pieces while the transfer's requests continue.
struct SnapshotOffer {
  static constexpr std::string_view name = "snapshot_offer";
  uint64_t download_id = 0;
  SnapshotProof proof;

  static auto tie_fields(auto& self) { return std::tie(self.download_id, self.proof); }
};

struct ChunkRequest {
  static constexpr std::string_view name = "chunk_request";
  uint64_t download_id = 0;
  PieceId piece;
  uint64_t offset = 0;
  uint32_t size = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.download_id, self.piece, self.offset, self.size);
  }
};

struct SnapshotChunk {
  static constexpr std::string_view name = "snapshot_chunk";
  uint64_t download_id = 0;
  PieceId piece;
  uint64_t offset = 0;
  SharedBytes tail;  // Empty if the sender lacks the piece, or has no snapshot to offer.

  static auto tie_fields(auto& self) {
    return std::tie(self.download_id, self.piece, self.offset, self.tail);
  }
};

}  // namespace lemark
