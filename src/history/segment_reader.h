#pragma once

#include <map>

#include "history/key_table.h"
#include "receipt/receipt.h"

namespace lemark {

// Reads one segment, sealed or not, for one request. It is not thread-safe. All that it returns is
// authentic; if no copy is, it throws an Error.
class SegmentReader {
 public:
  SegmentReader(IndexRange range, std::shared_ptr<const CommitCertificate> certificate)
      : range_(range), certificate_(std::move(certificate)) {}
  virtual ~SegmentReader() = default;

  IndexRange get_range() const { return range_; }
  const std::shared_ptr<const CommitCertificate>& get_certificate() const { return certificate_; }

  // Yields the nodes that overlap the segment, and the maximal subtrees before and after it.
  NodeReader get_node_reader();
  // The view is valid until the next call on this reader.
  ByteView read_leaf(LogIndex index);
  LeafList read_leaves(IndexRange range);
  ReceiptRange read_receipts(IndexRange range);
  // Returns, in increasing order, the blocks that may hold a leaf with `key`, from `first_index` on.
  std::vector<IndexRange> find_key_ranges(SearchKey key, LogIndex first_index = 0);
  // Returns the key table's entries with any of the sorted `keys`, which are no member keys.
  virtual std::vector<uint64_t> find_key_entries(std::span<const SearchKey> keys) = 0;
  // If not, find_key_ranges finds nothing for `member_key`.
  virtual bool has_member_index(SearchKey /*member_key*/) { return true; }
  // True if each read is a request to an archive.
  virtual bool is_evicted() const { return false; }
  // Loads the pages that overlap `range`, with their blocks, in one read.
  virtual void prefetch_pages(IndexRange /*range*/) {}
  // Returns the frames from the one that holds `index` to the end of its chunk.
  std::vector<SharedFrame> read_frames(LogIndex index);

 protected:
  virtual std::vector<SharedFrame> read_chunk(LogIndex index) = 0;
  // Returns nothing if the node has to be computed.
  virtual std::optional<Digest> find_stored_node(unsigned level, uint64_t position) = 0;
  // Returns the segment's part of the block that holds the leaves from `block << block_level` on.
  virtual LeafList read_block(uint64_t block) = 0;
  // Returns block numbers relative to the segment's first block. It may omit those below `min_block`.
  virtual std::vector<uint16_t> find_key_blocks(SearchKey key, uint64_t min_block) = 0;

 private:
  struct CachedNode {
    uint64_t position = UINT64_MAX;
    Digest hash;
  };
  // One slot for each node of a block and of a page. The proofs of nearby entries share these nodes.
  static constexpr size_t slots_per_subtree = 128;

  Digest read_node(unsigned level, uint64_t position);
  Digest compute_node(unsigned level, uint64_t position);

  IndexRange range_;
  std::shared_ptr<const CommitCertificate> certificate_;
  std::optional<uint64_t> cached_block_;
  LeafList cached_leaves_;
  std::array<CachedNode, 2 * slots_per_subtree> cached_nodes_;
  std::map<std::pair<unsigned, uint64_t>, Digest> end_nodes_;  // By level and position.
};

// Returns, in increasing order, the parts of `segment_range` in `blocks`, which are relative to its first
// block.
std::vector<IndexRange> get_block_ranges(IndexRange segment_range, std::vector<uint16_t> blocks);

}  // namespace lemark
