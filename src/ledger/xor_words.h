#pragma once

#include <cstdint>
#include <cstring>

namespace lemark {

// The XOR of the 64-bit words of `object`. A std::bit_cast would copy it with wide loads, which stall after
// the narrow stores that have built it.
template <typename Object>
uint64_t xor_words(const Object& object) {
  static_assert(sizeof object % sizeof(uint64_t) == 0);
  uint64_t bits = 0;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < sizeof object; offset += sizeof bits) {
    uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(&object) + offset, sizeof word);
    bits ^= word;
  }
  return bits;
}

}  // namespace lemark
