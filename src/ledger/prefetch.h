#pragma once

namespace lemark {

inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // GCC classifies a function whose only effect is a prefetch as pure, and deletes calls to it.
  asm volatile("");
}

}  // namespace lemark
