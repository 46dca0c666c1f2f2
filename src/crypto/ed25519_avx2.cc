#ifdef __x86_64__
#include <immintrin.h>

#include "crypto/ed25519_lanes.h"

namespace lemark::ed25519 {

template <>
inline constexpr int max_factor_bound<FourLanes> = 1;
static_assert((limb_unit - 1) >> 26 == 1 << 25);
template <>
inline constexpr int product_bound<FourLanes> = 251;

// The instruction reads 32 bits of each factor, so each limb is split into an even half below 2^26 and an odd
// half of at most 2^25. Even 19 times a half is below 2^31. Half i has the weight 2^ceil(25.5 i), so the
// product of two odd halves counts twice. Column 0 is the largest: below 77 * 2^52 + 190 * 2^50 = 249 * 2^51.
// A limb adds less than 2^51 from the next column, and less than 19 * 2^34 from the previous one.
[[gnu::target("avx2")]] inline Field<FourLanes, product_bound<FourLanes>> operator*(
    const Field<FourLanes>& left, const Field<FourLanes>& right) {
  constexpr int half_count = 2 * limb_count;
  constexpr uint64_t even_mask = (1 << 26) - 1, odd_mask = (1 << 25) - 1;
  __m256i halves[half_count], wrapped_halves[half_count];
#pragma GCC unroll 10
  for (int j = 0; j < half_count; ++j) {
    halves[j] = __m256i(j % 2 == 0 ? right.limbs[j / 2] & even_mask : right.limbs[j / 2] >> 26);
    wrapped_halves[j] = _mm256_mul_epu32(halves[j], _mm256_set1_epi64x(19));
  }
  FourLanes columns[half_count]{};
#pragma GCC unroll 10
  for (int i = 0; i < half_count; ++i) {
    const FourLanes half = i % 2 == 0 ? left.limbs[i / 2] & even_mask : left.limbs[i / 2] >> 26;
#pragma GCC unroll 10
    for (int j = 0; j < half_count; ++j) {
      FourLanes column = columns[(i + j) % half_count];
      column += FourLanes(_mm256_mul_epu32(__m256i(i * j % 2 == 1 ? half + half : half),
                                           i + j < half_count ? halves[j] : wrapped_halves[j]));
      // Keeps GCC from computing all 100 products first and spilling them.
      __asm__("" : "+x"(column));
      columns[(i + j) % half_count] = column;
    }
  }
  Field<FourLanes, product_bound<FourLanes>> product;
#pragma GCC unroll 5
  for (int k = 0; k < half_count; k += 2) {
    const FourLanes carry = k == 0 ? (columns[half_count - 1] >> 25) * 19 : columns[k - 1] >> 25;
    product.limbs[k / 2] = columns[k] + ((columns[k + 1] & odd_mask) << 26) + carry;
  }
  return product;
}

namespace {

[[gnu::target("avx2"), gnu::flatten]] void sum_terms_in_lanes(std::span<const Term> terms,
                                                              std::span<Point> sums) {
  LaneAdder<FourLanes>::sum_terms(terms, sums);
}

}  // namespace

void sum_terms_with_avx2(std::span<const Term> terms, std::span<Point> sums) {
  sum_terms_in_lanes(terms, sums);
}

}  // namespace lemark::ed25519
#endif
