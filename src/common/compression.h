#pragma once

#include "common/bytes.h"

namespace lemark {

// Returns one zstd frame that states its content size. Both functions are thread-safe.
SharedBytes compress_bytes(ByteView content, int level);
// Throws Error(invalid_argument) if `compressed` is malformed, or its content exceeds `max_bytes`.
SharedBytes decompress_bytes(ByteView compressed, size_t max_bytes);
// Returns the size of the zstd frame at the start of `compressed`. Throws Error(invalid_argument).
size_t get_first_frame_size(ByteView compressed);
// Estimates from a sample which fraction of `content` is encrypted or already compressed: about 0 for UTF-8
// text, and about 1 for random bytes.
double estimate_random_fraction(ByteView content);

}  // namespace lemark
