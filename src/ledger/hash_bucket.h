#pragma once

#include <array>
#include <cstdint>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "ledger/xor_words.h"

namespace lemark {

// Eight slots of a HashIndex in one cache line. A probe tests them together, because the length of a loop
// over single slots is unpredictable. The used slots come first, and each slot has even parity.
struct alignas(64) HashBucket {
  static constexpr uint32_t slot_count = 8;
  static constexpr uint32_t no_position = UINT32_MAX;
  static constexpr uint32_t parity_bit = 1U << 31;
  using Words = std::array<uint32_t, slot_count>;

  Words tags{};  // The parity bit, and the low 31 bits of the hash.
  Words positions{no_position, no_position, no_position, no_position,
                  no_position, no_position, no_position, no_position};

  bool is_full() const { return positions.back() != no_position; }
  // In both results, bit i stands for slot i.
  uint32_t match_empty_slots() const { return match_words(positions, no_position, 0); }
  uint32_t match_tags(uint32_t tag) const { return match_words(tags, tag, parity_bit); }

  bool has_even_parity() const { return __builtin_parityll(xor_words(*this)) == 0; }

 private:
  static uint32_t match_words(const Words& words, uint32_t value, uint32_t ignored_bits) {
#ifdef __SSE2__
    // NOLINTBEGIN(portability-simd-intrinsics)
    const auto match_half = [&](size_t offset) {
      const __m128i half = _mm_load_si128(reinterpret_cast<const __m128i*>(&words[offset]));
      return _mm_movemask_ps(
          _mm_castsi128_ps(_mm_cmpeq_epi32(_mm_or_si128(half, _mm_set1_epi32(static_cast<int>(ignored_bits))),
                                           _mm_set1_epi32(static_cast<int>(value | ignored_bits)))));
    };
    return match_half(0) | match_half(slot_count / 2) << slot_count / 2;
    // NOLINTEND(portability-simd-intrinsics)
#else
    uint32_t matches = 0;
    for (uint32_t slot = 0; slot < slot_count; ++slot)
      matches |= ((words[slot] ^ value) & ~ignored_bits) == 0 ? 1U << slot : 0;
    return matches;
#endif
  }
};

}  // namespace lemark
