#pragma once

// The stored form of a block of leaves: one zstd frame of the leaves, each with a u32 length.

#include "receipt/leaf.h"

namespace lemark {

SharedBytes compress_leaves(const LeafList& leaves);
// Throws an Error if `compressed` is malformed.
LeafList decompress_leaves(ByteView compressed);

}  // namespace lemark
