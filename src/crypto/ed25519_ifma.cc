#ifdef __x86_64__
#include <immintrin.h>

#include "crypto/ed25519_lanes.h"

namespace lemark::ed25519 {

// The instructions read 52 bits of each factor.
template <>
inline constexpr int max_factor_bound<EightLanes> = 1;
static_assert(limb_unit <= uint64_t{1} << 52);
template <>
inline constexpr int product_bound<EightLanes> = 534;

// The product of two limbs is low + 2^52 high, with both halves below 2^52. Column k sums the low halves for
// i + j = k and twice the high halves for i + j = k - 1. In units of 2^52, columns 0 to 9 are below 1, 4, 7,
// 10, 13, 14, 11, 8, 5 and 2. Limb 0 is the largest: below (1 + 19 * 14) * 2^52 = 534 * 2^51.
[[gnu::target("avx512ifma")]] inline Field<EightLanes, product_bound<EightLanes>> operator*(
    const Field<EightLanes>& left, const Field<EightLanes>& right) {
  EightLanes columns[2 * limb_count];
#pragma GCC unroll 10
  for (int k = 0; k < 2 * limb_count; ++k) {
    __m512i column{};
#pragma GCC unroll 5
    for (int i = 0; i < limb_count; ++i) {
      if (const int j = k - 1 - i; j >= 0 && j < limb_count) {
        column = _mm512_madd52hi_epu64(column, __m512i(left.limbs[i]), __m512i(right.limbs[j]));
      }
    }
    column = _mm512_add_epi64(column, column);
#pragma GCC unroll 5
    for (int i = 0; i < limb_count; ++i) {
      if (const int j = k - i; j >= 0 && j < limb_count) {
        column = _mm512_madd52lo_epu64(column, __m512i(left.limbs[i]), __m512i(right.limbs[j]));
      }
    }
    columns[k] = EightLanes(column);
  }
  return {{columns[0] + columns[5] * 19, columns[1] + columns[6] * 19, columns[2] + columns[7] * 19,
           columns[3] + columns[8] * 19, columns[4] + columns[9] * 19}};
}

namespace {

[[gnu::target("avx512ifma"), gnu::flatten]] void sum_terms_in_lanes(std::span<const Term> terms,
                                                                    std::span<Point> sums) {
  LaneAdder<EightLanes>::sum_terms(terms, sums);
}

}  // namespace

void sum_terms_with_ifma(std::span<const Term> terms, std::span<Point> sums) {
  sum_terms_in_lanes(terms, sums);
}

}  // namespace lemark::ed25519
#endif
