#pragma once

#include <mutex>

#include "history/leaf_block.h"
#include "history/lost_ranges.h"
#include "history/options.h"
#include "history/segment_reader.h"
#include "ledger/entry_payments.h"
#include "storage/log_store.h"

namespace lemark {

// A frame with its part of the tree, so that a segment need not hash the leaves again.
struct CommittedFrame {
  SharedFrame frame;
  std::shared_ptr<const LeafList> leaves;
  std::vector<Digest> block_roots;  // Of the blocks that end in this frame.
  MerkleFrontier end_frontier;
  // The frame's list_entry_payments, which is indexed from version 4 on. Null counts as empty.
  std::shared_ptr<const std::vector<EntryPayment>> payments;
};

// `tree` holds the leaves of `frame`.
CommittedFrame make_committed_frame(SharedFrame frame, std::shared_ptr<const LeafList> leaves,
                                    const MerkleTree& tree);

struct SegmentSize {
  uint64_t frame_bytes = 0;
  uint64_t payment_key_count = 0;

  void add_frame(const CommittedFrame& committed);
};

// True if a segment ends with `frame`. `size` includes `frame`.
bool is_segment_end(const HistoryOptions& options, const Frame& frame, SegmentSize size);

// Adds the next frame of a segment to its `chunks`, whose encoding gives the digest of the frames object.
void append_to_chunks(const Frame& frame, std::vector<FrameChunk>& chunks);

// Reads the frames of `chunk` from `log`, and checks them against its digest.
std::vector<SharedFrame> read_chunk_from_log(const LogStore& log, const FrameChunk& chunk);

// A segment in memory, without its frames. One thread appends, and any thread reads.
class SegmentBuilder : public std::enable_shared_from_this<SegmentBuilder> {
 public:
  // The segment starts at index start.tree_size.
  explicit SegmentBuilder(const MerkleFrontier& start);

  // The frame follows the last one.
  void append_frame(const CommittedFrame& committed);
  // Ends the segment, and adopts the certificate of `successor`, which holds the next entry or starts at it.
  // Throws Error(bad_signature) if the segment's tree is not the one that `successor` continues.
  void close_before(SegmentReader& successor);
  // The same for a segment without a successor.
  void close_at_anchor(const SegmentAnchor& anchor);
  // Requires a closed segment. Without a member index, the result is that of release 1.0.0.
  EncodedSegment encode_segment(bool has_member_index = true) const;

  LogIndex get_first_index() const { return first_index_; }
  IndexRange get_range() const;
  TimeRange get_created_at_range() const;
  SegmentSize get_size() const;
  MerkleFrontier get_end_frontier() const;
  // `certificate` bounds the reader of an unclosed segment, and must be for one of its tree sizes.
  // The reader takes frames from `log`.
  std::unique_ptr<SegmentReader> open_reader(std::shared_ptr<const CommitCertificate> certificate,
                                             const LogStore& log) const;

 private:
  class Reader;

  void index_leaf(LogIndex index, ByteView encoded_leaf, FormatVersion version);
  void add_key_entry(uint64_t entry);
  void add_member_entry(uint64_t entry);
  void encode_blocks(EncodedSegment& segment) const;
  std::vector<TreeNode> collect_nodes() const;

  const LogIndex first_index_;
  const MerkleTree start_tree_;
  mutable std::mutex mutex_;
  MerkleTree block_tree_;  // Its leaves are the roots of the blocks.
  MerkleFrontier end_frontier_;
  std::vector<SharedBytes> blocks_;
  LeafBlockWriter partial_block_;
  // Both are in block order. Each value is a block number, relative to the first block.
  std::vector<uint64_t> key_entries_;
  std::vector<uint64_t> member_entries_;
  std::array<uint64_t, 256> recent_key_entries_{};
  std::array<uint64_t, 1024> recent_member_entries_{};
  std::vector<FrameChunk> chunks_;
  SegmentSize size_;
  TimeRange created_at_;
  std::shared_ptr<const CommitCertificate> closing_certificate_;
  std::vector<TreeNode> closing_nodes_;  // Sorted. They cover the certified leaves after the segment.
};

}  // namespace lemark
