#include "wire/block.h"

#include "common/compression.h"
#include "common/error.h"
#include "receipt/batch_list.h"
#include "wire/frame.h"

namespace lemark {
namespace {

// A batch has more than 64 bytes, so the u32 lengths add less than 1/16.
constexpr size_t max_decompressed_bytes = max_frame_batch_bytes + max_frame_batch_bytes / 16;

}  // namespace

std::vector<SharedBatch> decompress_block(ByteView block) {
  if (get_first_frame_size(block) != block.size())
    throw_error(ErrorCode::invalid_argument, "the block is not one zstd frame");
  return parse_batch_list(decompress_bytes(block, max_decompressed_bytes));
}

std::vector<SharedBatch> read_blocks(
    ByteView batches, const std::function<std::vector<SharedBatch>(ByteView block)>& read_block) {
  std::vector<SharedBatch> all_batches;
  size_t content_bytes = 0;
  while (!batches.empty()) {
    const size_t block_bytes = get_first_frame_size(batches);
    for (SharedBatch& batch : read_block(batches.first(block_bytes))) {
      content_bytes += sizeof(uint32_t) + batch->encoded.size();
      all_batches.push_back(std::move(batch));
    }
    if (content_bytes > max_decompressed_bytes)
      throw_error(ErrorCode::invalid_argument, "the frame's batches exceed {} bytes", max_decompressed_bytes);
    batches = batches.subspan(block_bytes);
  }
  return all_batches;
}

}  // namespace lemark
