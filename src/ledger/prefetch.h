#pragma once

#include "common/bytes.h"

namespace lemark {

inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // GCC classifies a function whose only effect is a prefetch as pure, and deletes calls to it.
  asm volatile("");
}

inline void prefetch_bytes(ByteView bytes) {
  constexpr size_t cache_line_bytes = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) prefetch_address(&bytes[offset]);
}

}  // namespace lemark
