#include "common/substring_search.h"

#include <algorithm>
#include <bit>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace lemark {

// Tests 16 offsets at once for the first, the middle and the last byte of `pattern`.
size_t find_substring(std::string_view text, std::string_view pattern, size_t offset) {
#ifdef __SSE2__
  // NOLINTBEGIN(portability-simd-intrinsics)
  constexpr size_t lane_count = sizeof(__m128i);
  if (pattern.empty() || offset > text.size()) return text.find(pattern, offset);
  const auto match_byte = [&](size_t pattern_index) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&text[offset + pattern_index])),
                          _mm_set1_epi8(pattern[pattern_index]));
  };
  for (; offset + pattern.size() - 1 + lane_count <= text.size(); offset += lane_count) {
    unsigned matches = _mm_movemask_epi8(_mm_and_si128(
        _mm_and_si128(match_byte(0), match_byte(pattern.size() / 2)), match_byte(pattern.size() - 1)));
    for (; matches != 0; matches &= matches - 1) {
      const size_t match_offset = offset + std::countr_zero(matches);
      // A call of memcmp would make GCC keep the outer loop's variables on the stack.
      if (std::mismatch(pattern.begin(), pattern.end(), &text[match_offset]).first == pattern.end())
        return match_offset;
    }
  }
  // NOLINTEND(portability-simd-intrinsics)
#endif
  return text.find(pattern, offset);
}

}  // namespace lemark
