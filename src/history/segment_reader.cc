#include "history/segment_reader.h"

#include <algorithm>

#include "common/error.h"
#include "history/manifest.h"

namespace lemark {

NodeReader SegmentReader::get_node_reader() {
  return [this](unsigned level, uint64_t position) { return read_node(level, position); };
}

// Every proof includes the nodes at the end of the segment, so those do not share slots with other nodes.
Digest SegmentReader::read_node(unsigned level, uint64_t position) {
  static_assert(page_level == 2 * block_level && slots_per_subtree == 2U << block_level);
  if (position + 1 >= range_.last_index >> level) {
    const auto node = end_nodes_.find({level, position});
    if (node != end_nodes_.end()) return node->second;
    const std::optional<Digest> stored_node = find_stored_node(level, position);
    return end_nodes_[{level, position}] = stored_node ? *stored_node : compute_node(level, position);
  }
  if (level >= page_level) return compute_node(level, position);
  const size_t row_size = size_t{1} << (block_level - level % block_level);
  CachedNode& slot = cached_nodes_[level / block_level * slots_per_subtree + row_size + position % row_size];
  if (slot.position != position) slot = {position, compute_node(level, position)};
  return slot.hash;
}

Digest SegmentReader::compute_node(unsigned level, uint64_t position) {
  const bool is_within_block = level < block_level && range_.contains_index(position << level) &&
                               range_.contains_index(((position + 1) << level) - 1);
  if (const auto node = is_within_block ? std::nullopt : find_stored_node(level, position)) return *node;
  if (position < range_.first_index >> level || position > range_.last_index >> level) {
    throw_error(ErrorCode::corrupt_data, "segment {} has no tree node at level {}, position {}",
                range_.first_index, level, position);
  }
  if (level == 0) return hash_leaf(read_leaf(position));
  const Digest left = read_node(level - 1, 2 * position);
  return hash_node(left, read_node(level - 1, 2 * position + 1));
}

ByteView SegmentReader::read_leaf(LogIndex index) {
  LEMARK_CHECK(range_.contains_index(index), "index {} is outside segment {}", index, range_.first_index);
  const uint64_t block = index >> block_level;
  if (cached_block_ != block) {
    cached_leaves_ = read_block(block);
    cached_block_ = block;
  }
  const uint64_t offset = index - std::max(range_.first_index, block << block_level);
  if (offset >= cached_leaves_.size()) throw_error(ErrorCode::corrupt_data, "leaf {} is missing", index);
  return cached_leaves_.get_leaf(offset);
}

LeafList SegmentReader::read_leaves(IndexRange range) {
  LeafList leaves;
  for (LogIndex index = range.first_index; index <= range.last_index; ++index) {
    leaves.append_encoded(read_leaf(index));
  }
  return leaves;
}

ReceiptRange SegmentReader::read_receipts(IndexRange range) {
  ReceiptRange receipts{range.first_index, read_leaves(range),
                        build_range_proof(get_node_reader(), range.first_index, range.get_entry_count(),
                                          certificate_->checkpoint.get_tree_size()),
                        certificate_};
  verify_receipt_range(receipts);
  return receipts;
}

std::vector<SharedFrame> SegmentReader::read_frames(LogIndex index) {
  std::vector<SharedFrame> frames = read_chunk(index);
  std::erase_if(frames, [&](const SharedFrame& frame) {
    return frame->header.get_last_id().index < index || frame->header.first_index > range_.last_index;
  });
  if (frames.empty()) throw_error(ErrorCode::corrupt_data, "no frame holds entry {}", index);
  return frames;
}

std::vector<IndexRange> SegmentReader::find_key_ranges(SearchKey key, LogIndex first_index) {
  first_index = std::max(first_index, range_.first_index);
  const uint64_t min_block = (first_index >> block_level) - (range_.first_index >> block_level);
  std::vector<uint16_t> blocks = find_key_blocks(key, min_block);
  std::erase_if(blocks, [&](uint16_t block) { return block < min_block; });
  std::vector<IndexRange> ranges = get_block_ranges(range_, std::move(blocks));
  if (!ranges.empty()) ranges.front().first_index = std::max(ranges.front().first_index, first_index);
  return ranges;
}

std::vector<IndexRange> get_block_ranges(IndexRange segment_range, std::vector<uint16_t> blocks) {
  std::ranges::sort(blocks);
  blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
  std::vector<IndexRange> ranges;
  for (const uint16_t block : blocks) {
    const LogIndex begin = ((segment_range.first_index >> block_level) + block) << block_level;
    if (begin > segment_range.last_index) break;
    ranges.push_back(intersect_ranges(segment_range, {begin, begin + (LogIndex{1} << block_level) - 1}));
  }
  return ranges;
}

}  // namespace lemark
