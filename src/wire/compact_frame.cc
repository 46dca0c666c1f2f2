#include "wire/compact_frame.h"

#include "common/codec.h"

namespace lemark {

size_t validate_compact_frame(const CompactFrame& message) {
  uint64_t encoded_bytes = message.tail.size();
  uint64_t end_offset = 0;
  for (const BlockReference& block : message.blocks) {
    if (block.offset < end_offset || block.size < sizeof block || block.origin >= max_replica_count)
      throw_error(ErrorCode::invalid_argument, "the block at offset {} is malformed", block.offset);
    end_offset = uint64_t{block.offset} + block.size;
    encoded_bytes += block.size;
  }
  if (encoded_bytes > max_frame_bytes || message.batches_offset + end_offset > encoded_bytes)
    throw_error(ErrorCode::invalid_argument, "the blocks end at offset {} in a frame of {} bytes", end_offset,
                encoded_bytes);
  return encoded_bytes;
}

SharedFrame expand_compact_frame(const CompactFrame& message, std::span<const ByteView> blocks) {
  Bytes encoded;
  encoded.reserve(validate_compact_frame(message));
  ByteView rest = message.tail.get_view();
  for (size_t offset = 0; offset < blocks.size(); ++offset) {
    const ByteView block = blocks[offset];
    if (block.size() != message.blocks[offset].size)
      throw_error(ErrorCode::invalid_argument, "block {} has {} bytes, expected {}", offset, block.size(),
                  message.blocks[offset].size);
    const size_t gap_bytes = message.batches_offset + message.blocks[offset].offset - encoded.size();
    ByteWriter(encoded).write_raw(rest.first(gap_bytes));
    rest = rest.subspan(gap_bytes);
    ByteWriter(encoded).write_raw(block);
  }
  ByteWriter(encoded).write_raw(rest);
  SharedFrame parsed = parse_frame(SharedBytes(std::move(encoded)));
  if (parsed->batches.data() != parsed->encoded.data() + message.batches_offset ||
      (!message.blocks.empty() &&
       message.blocks.back().offset + message.blocks.back().size > parsed->batches.size())) {
    throw_error(ErrorCode::invalid_argument, "the blocks are not within the frame's batches");
  }
  return parsed;
}

}  // namespace lemark
