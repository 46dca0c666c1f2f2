#pragma once

#include "common/bytes.h"

namespace lemark {

// Returns one zstd frame that states its content size. Both functions are thread-safe.
SharedBytes compress_bytes(ByteView content, int level);
// Throws Error(invalid_argument) if `compressed` is malformed, or its content exceeds `max_bytes`.
SharedBytes decompress_bytes(ByteView compressed, size_t max_bytes);

}  // namespace lemark
