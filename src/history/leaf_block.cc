#include "history/leaf_block.h"

#include "common/codec.h"
#include "common/compression.h"
#include "history/manifest.h"

namespace lemark {
namespace {

// Level 1 also entropy-codes literals, which are mostly digests here: 15% slower, for the same size.
constexpr int compression_level = -1;

}  // namespace

SharedBytes compress_leaves(const LeafList& leaves) {
  thread_local Bytes content;
  content.clear();
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    ByteWriter(content).write_fields(leaves.get_leaf(offset));
  }
  return compress_bytes(content, compression_level);
}

LeafList decompress_leaves(ByteView compressed) {
  const SharedBytes content = decompress_bytes(compressed, max_frame_bytes << block_level);
  LeafList leaves;
  leaves.reserve(size_t{1} << block_level, content.size());
  for (ByteReader reader(content); !reader.get_remaining().empty();) {
    leaves.append_encoded(reader.read_value<ByteView>());
  }
  return leaves;
}

}  // namespace lemark
