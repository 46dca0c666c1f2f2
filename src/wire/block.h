#pragma once

// A block is one zstd frame of batches. A frame's batches are a sequence of blocks.

#include <functional>

#include "receipt/batch.h"

namespace lemark {

// Names a block that its origin has sent to every voter.
struct BlockReference {
  uint32_t offset = 0;  // In the frame's `batches`.
  uint32_t size = 0;
  ReplicaId origin = 0;
  Digest digest{};  // SHA-256 of the compressed bytes.

  static auto tie_fields(auto& self) { return std::tie(self.offset, self.size, self.origin, self.digest); }
};

// Both throw Error(invalid_argument), and check no signature.
std::vector<SharedBatch> decompress_block(ByteView block);
// Concatenates the results of `read_block` for each block of a frame's `batches`.
std::vector<SharedBatch> read_blocks(
    ByteView batches, const std::function<std::vector<SharedBatch>(ByteView block)>& read_block);

}  // namespace lemark
