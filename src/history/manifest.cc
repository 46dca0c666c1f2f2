#include "history/manifest.h"

#include <algorithm>
#include <charconv>

#include "common/codec.h"
#include "common/text.h"
#include "crypto/parallel_hash.h"

namespace lemark {
namespace {

constexpr std::string_view manifest_tag = "lemark/segment/v1";

// A manifest found in an archive is untrusted. This bounds what a reader indexes and allocates.
bool is_consistent(const SegmentManifest& manifest) {
  const auto [first_index, last_index] = manifest.range;
  if (!std::has_single_bit(manifest.buckets.size())) return false;
  if (manifest.chunks.empty()) return manifest.frames_object.size == 0;
  LogIndex next_index = first_index;
  uint64_t next_offset = 0;
  for (const FrameChunk& chunk : manifest.chunks) {
    if (chunk.range.first_index != next_index || chunk.range.last_index < next_index) return false;
    if (chunk.extent.offset != next_offset) return false;
    next_index = chunk.range.last_index + 1;
    next_offset += chunk.extent.size;
  }
  return first_index > 0 && first_index <= last_index && next_index == last_index + 1 &&
         next_offset == manifest.frames_object.size &&
         manifest.pages.size() == (last_index >> page_level) - (first_index >> page_level) + 1;
}

}  // namespace

void FrameChunk::add_frame(const Frame& frame) {
  if (extent.size == 0) range.first_index = frame.header.first_index;
  range.last_index = frame.header.get_last_id().index;
  extent.size += sizeof(uint32_t) + frame.encoded.size();
  extent.digest = compute_sha256({extent.digest, frame.encoded.get_view()});
}

Extent make_extent(ByteView object, size_t begin, size_t end) {
  if (end > UINT32_MAX)
    throw_error(ErrorCode::invalid_argument, "an object has {} bytes, and the limit is {}", end, UINT32_MAX);
  return {static_cast<uint32_t>(begin), static_cast<uint32_t>(end - begin),
          compute_sha256({object.subspan(begin, end - begin)})};
}

std::vector<Extent> make_extents(ByteView object, std::span<const size_t> offsets) {
  std::vector<ByteView> contents(offsets.size() - 1);
  for (size_t index = 0; index < contents.size(); ++index)
    contents[index] = object.subspan(offsets[index], offsets[index + 1] - offsets[index]);
  std::vector<Digest> digests(contents.size());
  compute_each_sha256(contents, digests);
  std::vector<Extent> extents(contents.size());
  for (size_t index = 0; index < contents.size(); ++index) {
    extents[index] = {static_cast<uint32_t>(offsets[index]), static_cast<uint32_t>(contents[index].size()),
                      digests[index]};
  }
  return extents;
}

ByteView slice_extent(ByteView object, const Extent& extent) {
  ByteReader reader(object);
  reader.read_raw(extent.offset);
  return reader.read_raw(extent.size);
}

void verify_extent(ByteView content, const Extent& extent) {
  if (content.size() != extent.size || compute_sha256({content}) != extent.digest) {
    throw_error(ErrorCode::corrupt_data, "{} bytes at offset {} do not match their digest", extent.size,
                extent.offset);
  }
}

Bytes encode_segment_manifest(const SegmentManifest& manifest) {
  Bytes encoded = encode_fields(manifest_tag, manifest);
  if (encoded.size() > max_segment_manifest_bytes) {
    throw_error(ErrorCode::invalid_argument, "the manifest of segment {} has {} bytes, and the limit is {}",
                manifest.range.first_index, encoded.size(), max_segment_manifest_bytes);
  }
  return encoded;
}

// An archive call's deadline grows with its max_bytes, so the first read asks for less than the limit.
Bytes read_encoded_manifest(const std::function<Bytes(size_t max_bytes)>& read_prefix) {
  constexpr size_t first_read_bytes = size_t{4} << 20;
  Bytes encoded = read_prefix(first_read_bytes);
  return encoded.size() < first_read_bytes ? encoded : read_prefix(max_segment_manifest_bytes);
}

SegmentManifest parse_segment_manifest(ByteView encoded) {
  ByteReader reader(encoded);
  if (const auto tag = reader.read_value<std::string_view>(); tag != manifest_tag) {
    throw_error(ErrorCode::invalid_argument, "manifest has format {}, expected {}", quote_text(tag),
                manifest_tag);
  }
  auto manifest = reader.read_value<SegmentManifest>();
  reader.expect_end();
  if (!is_consistent(manifest)) {
    throw_error(ErrorCode::invalid_argument, "manifest of segment {} is inconsistent",
                manifest.range.first_index);
  }
  return manifest;
}

std::vector<SharedFrame> parse_frames(const SharedBytes& encoded) {
  std::vector<SharedFrame> frames;
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    frames.push_back(parse_frame(reader.read_value<SharedBytes>()));
  }
  return frames;
}

std::vector<SharedFrame> parse_chunk(const FrameChunk& chunk, const SharedBytes& encoded) {
  std::vector<SharedFrame> frames = parse_frames(encoded);
  FrameChunk actual;
  for (const SharedFrame& frame : frames) actual.add_frame(*frame);
  if (actual.extent.digest != chunk.extent.digest || actual.range != chunk.range) {
    throw_error(ErrorCode::corrupt_data, "frames from index {} do not match their digest",
                chunk.range.first_index);
  }
  return frames;
}

const FrameChunk& find_chunk(const std::vector<FrameChunk>& chunks, LogIndex index) {
  const auto chunk =
      std::ranges::partition_point(chunks, [&](const auto& entry) { return entry.range.last_index < index; });
  LEMARK_CHECK(chunk != chunks.end(), "no chunk holds index {}", index);
  return *chunk;
}

void append_covering_nodes(const NodeReader& read_node, uint64_t begin, uint64_t end,
                           std::vector<TreeNode>& nodes) {
  while (begin < end) {
    const auto level = static_cast<uint8_t>(std::countr_zero(begin | std::bit_floor(end - begin)));
    nodes.push_back({level, begin >> level, read_node(level, begin >> level)});
    begin += uint64_t{1} << level;
  }
}

const Digest* find_tree_node(const std::vector<TreeNode>& nodes, unsigned level, uint64_t position) {
  const auto node = std::ranges::partition_point(nodes, [&](const TreeNode& entry) {
    return entry.level != level ? entry.level < level : entry.position < position;
  });
  return node != nodes.end() && node->level == level && node->position == position ? &node->hash : nullptr;
}

Digest compute_root_from_nodes(const std::vector<TreeNode>& nodes, uint64_t tree_size) {
  const NodeReader read_node = [&](unsigned level, uint64_t position) {
    if (const Digest* node = find_tree_node(nodes, level, position)) return *node;
    if (level == 0) throw_error(ErrorCode::corrupt_data, "no tree node covers entry {}", position);
    return hash_node(read_node(level - 1, 2 * position), read_node(level - 1, 2 * position + 1));
  };
  return compute_root(read_node, tree_size);
}

NodeReader make_manifest_node_reader(const SegmentManifest& manifest) {
  return [&manifest](unsigned level, uint64_t position) {
    const Digest* node = find_tree_node(manifest.nodes, level, position);
    if (node == nullptr)
      throw_error(ErrorCode::corrupt_data, "node {} of level {} is missing", position, level);
    return *node;
  };
}

std::string_view get_object_extension(ObjectKind kind) {
  constexpr std::array<std::string_view, 3> extensions{".manifest", ".index", ".frames"};
  return extensions.at(static_cast<size_t>(kind));
}

std::string format_archive_directory(LogIndex first_index) {
  return fmt::format("{:013}", first_index / archive_directory_entry_count);
}

std::string format_object_name(IndexRange range, ObjectKind kind, const Digest& digest) {
  return fmt::format("{}/{:020}-{:020}-{}{}", format_archive_directory(range.first_index), range.first_index,
                     range.last_index, to_hex(digest), get_object_extension(kind));
}

std::optional<IndexRange> parse_manifest_name(std::string_view name) {
  if (!name.ends_with(get_object_extension(ObjectKind::manifest))) return std::nullopt;
  name.remove_prefix(name.find('/') + 1);
  IndexRange range;
  const char* separator = std::from_chars(name.begin(), name.end(), range.first_index).ptr;
  if (std::from_chars(separator + 1, name.end(), range.last_index).ec != std::errc()) return std::nullopt;
  return range;
}

}  // namespace lemark
