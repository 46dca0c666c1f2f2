#pragma once

#include "wire/messages.h"

namespace lemark {

// Both throw Error(invalid_argument).
// Checks the positions of the blocks, and returns the size of the whole frame.
size_t validate_compact_frame(const CompactFrame& message);
// `blocks` has the compressed bytes for each element of message.blocks.
SharedFrame expand_compact_frame(const CompactFrame& message, std::span<const ByteView> blocks);

}  // namespace lemark
