#pragma once

// The format of a sealed segment: a manifest, an index and the frames. The manifest's digest
// authenticates the other two through the digests of their extents. docs/history.md has the layout.

#include <string>

#include "receipt/merkle.h"
#include "wire/frame.h"

namespace lemark {

// A block is an aligned run of 64 leaves, and a page an aligned run of 64 blocks. A segment holds only
// part of its first and last ones.
constexpr unsigned block_level = 6;
constexpr unsigned page_level = 12;
// An index has less than 4 GiB, since an Extent has 32 bits. It then has at most 2^20 buckets, whose extents
// take 40 MiB. So this admits every manifest of release 1.3.0, which did not bound the keys of a segment.
constexpr size_t max_segment_manifest_bytes = size_t{64} << 20;

// The entries from first_index to last_index, inclusive.
struct IndexRange {
  LogIndex first_index = 0;
  LogIndex last_index = 0;

  bool operator==(const IndexRange&) const = default;
  bool contains_index(LogIndex index) const { return first_index <= index && index <= last_index; }
  uint64_t get_entry_count() const { return last_index + 1 - first_index; }
  static auto tie_fields(auto& self) { return std::tie(self.first_index, self.last_index); }
};

// Its first_index exceeds its last_index if they do not overlap.
constexpr IndexRange intersect_ranges(IndexRange left, IndexRange right) {
  return {std::max(left.first_index, right.first_index), std::min(left.last_index, right.last_index)};
}

// Inclusive. The default is empty.
struct TimeRange {
  Timestamp min_time = UINT64_MAX;
  Timestamp max_time = 0;

  bool overlaps_range(TimeRange other) const {
    return std::max(min_time, other.min_time) <= std::min(max_time, other.max_time);
  }
  void add_time(Timestamp time) { *this = {std::min(min_time, time), std::max(max_time, time)}; }
  static auto tie_fields(auto& self) { return std::tie(self.min_time, self.max_time); }
};
constexpr TimeRange all_times{0, UINT64_MAX};

// A byte range of an object.
struct Extent {
  uint32_t offset = 0;
  uint32_t size = 0;
  Digest digest{};

  static auto tie_fields(auto& self) { return std::tie(self.offset, self.size, self.digest); }
};

// Consecutive frames, each stored with a u32 length. extent.digest is chained over them.
struct FrameChunk {
  IndexRange range;
  Extent extent;

  void add_frame(const Frame& frame);
  static auto tie_fields(auto& self) { return std::tie(self.range, self.extent); }
};

struct TreeNode {
  uint8_t level = 0;
  uint64_t position = 0;
  Digest hash{};

  auto operator<=>(const TreeNode&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.level, self.position, self.hash); }
};

struct BlockRecord {
  Extent extent;  // The leaves, as in leaf_block.h.
  Digest root{};  // Zero if the segment holds only part of the block.

  static auto tie_fields(auto& self) { return std::tie(self.extent, self.root); }
};

// That of a ReferenceTree table has only `range`, `buckets` and `index_object`.
struct SegmentManifest {
  IndexRange range;
  TimeRange created_at;  // Of its transfers.
  // A certificate at or after range.last_index. `nodes` links the segment to its root.
  CommitCertificate certificate;
  // Sorted: the frontiers at both ends, the maximal subtrees after the end, and from page_level up every
  // node that ends in the segment.
  std::vector<TreeNode> nodes;
  std::vector<Extent> pages;    // Each holds the BlockRecords of one page.
  std::vector<Extent> buckets;  // The key table. Their number is a power of two.
  std::vector<FrameChunk> chunks;
  Extent index_object;   // The whole object.
  Extent frames_object;  // The whole object. The digest is that of the encoded `chunks`.

  static auto tie_fields(auto& self) {
    return std::tie(self.range, self.created_at, self.certificate, self.nodes, self.pages, self.buckets,
                    self.chunks, self.index_object, self.frames_object);
  }
};

struct EncodedSegment {
  SegmentManifest manifest;
  Bytes index_object;
};

// Describes the bytes [begin, end) of `object`. Throws Error(invalid_argument) if `end` exceeds 32 bits.
Extent make_extent(ByteView object, size_t begin, size_t end);
// The extents between consecutive `offsets`, which are not empty.
std::vector<Extent> make_extents(ByteView object, std::span<const size_t> offsets);
// Returns the unverified bytes of `extent`. Throws an Error if `object` ends before them.
ByteView slice_extent(ByteView object, const Extent& extent);
// Throws Error(corrupt_data) unless `content` has the size and the digest of `extent`.
void verify_extent(ByteView content, const Extent& extent);

// Throws Error(invalid_argument) if the result would exceed max_segment_manifest_bytes.
Bytes encode_segment_manifest(const SegmentManifest& manifest);
// Reads a manifest of unknown size. `read_prefix` returns up to `max_bytes` from the start of its object.
Bytes read_encoded_manifest(const std::function<Bytes(size_t max_bytes)>& read_prefix);
// Throws Error(invalid_argument) if `encoded` is malformed or inconsistent.
SegmentManifest parse_segment_manifest(ByteView encoded);

// Parses frames that each have a u32 length. Throws Error(invalid_argument).
std::vector<SharedFrame> parse_frames(const SharedBytes& encoded);
// Throws an Error unless `encoded` holds exactly the frames of `chunk`.
std::vector<SharedFrame> parse_chunk(const FrameChunk& chunk, const SharedBytes& encoded);
// Requires a chunk that holds `index`.
const FrameChunk& find_chunk(const std::vector<FrameChunk>& chunks, LogIndex index);

// Appends the maximal complete subtrees over the leaves [begin, end).
void append_covering_nodes(const NodeReader& read_node, uint64_t begin, uint64_t end,
                           std::vector<TreeNode>& nodes);
// Searches the sorted `nodes`. Returns nullptr if there is no such node.
const Digest* find_tree_node(const std::vector<TreeNode>& nodes, unsigned level, uint64_t position);
// Throws Error(corrupt_data) unless the sorted `nodes` cover the tree.
Digest compute_root_from_nodes(const std::vector<TreeNode>& nodes, uint64_t tree_size);
// Reads manifest.nodes, which must outlive the reader. It throws Error(corrupt_data) for any other node.
NodeReader make_manifest_node_reader(const SegmentManifest& manifest);

enum class ObjectKind : uint8_t { manifest, index, frames };
std::string_view get_object_extension(ObjectKind kind);
// Archived objects are named by their content, so replicas share equal ones and never overwrite others.
std::string format_object_name(IndexRange range, ObjectKind kind, const Digest& digest);
// Returns nothing unless `name` is that of a manifest.
std::optional<IndexRange> parse_manifest_name(std::string_view name);
constexpr LogIndex archive_directory_entry_count = 10'000'000;
std::string format_archive_directory(LogIndex first_index);

}  // namespace lemark
