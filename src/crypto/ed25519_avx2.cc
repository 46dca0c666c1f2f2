#ifdef __x86_64__
#include <immintrin.h>

#include "crypto/ed25519_lanes.h"

#ifdef __FAST_MATH__
#error "The field multiplication requires exact IEEE 754 arithmetic. Compile without -ffast-math and -Ofast."
#endif

namespace lemark::ed25519 {

// A limb must fit the 52 bits of a double's fraction, and the product of two must be below 2^103.
template <>
inline constexpr int max_factor_bound<FourLanes> = 1;
static_assert(Column{limb_unit} * limb_unit < (Column{1} << 102) + (Column{1} << 71));
template <>
inline constexpr int product_bound<FourLanes> = 251;

// Two fused multiply-adds split the product x of two limbs exactly, in every rounding mode:
//   - The doubles from 2^103 to 2^104 are the multiples of 2^51, so x + 2^103 rounds to 2^103 + 2^51 high.
//   - low = x - 2^51 high is between -2^51 and 2^51. The doubles from 2^52 to 2^53 are the integers, so
//     low + 1.5 * 2^52 is exact. So is the addend that gives it, which is a multiple of 2^51 below 2^103.
// As integers, the bits of the two results are high and low plus those of the constants. Column k sums the
// low parts for i + j = k and the high parts for i + j = k - 1, and each high part is at most 2^51 + 2^20.
// Limb 0 has the most: 77 low parts and 95 high parts. With 78 p, it is between 0 and 251 * 2^51.
[[gnu::target("avx2,fma")]] inline Field<FourLanes, product_bound<FourLanes>> operator*(
    const Field<FourLanes>& left, const Field<FourLanes>& right) {
  constexpr double high_offset = 0x1p103, low_offset = 0x1.8p52, limb_offset = 0x1p52;
  __m256d left_limbs[limb_count], right_limbs[limb_count];
#pragma GCC unroll 5
  for (int i = 0; i < limb_count; ++i) {
    left_limbs[i] = __m256d(left.limbs[i] | std::bit_cast<uint64_t>(limb_offset)) - limb_offset;
    right_limbs[i] = __m256d(right.limbs[i] | std::bit_cast<uint64_t>(limb_offset)) - limb_offset;
  }
  FourLanes columns[2 * limb_count]{};
  uint64_t offsets[2 * limb_count]{};  // Modulo 2^64, like the columns.
#pragma GCC unroll 5
  for (int i = 0; i < limb_count; ++i) {
#pragma GCC unroll 5
    for (int j = 0; j < limb_count; ++j) {
      const __m256d high = _mm256_fmadd_pd(left_limbs[i], right_limbs[j], _mm256_set1_pd(high_offset));
      const __m256d low = _mm256_fmadd_pd(left_limbs[i], right_limbs[j], high_offset + low_offset - high);
      FourLanes low_column = columns[i + j] + FourLanes(low),
                high_column = columns[i + j + 1] + FourLanes(high);
      // Keeps GCC from computing all products first and spilling them.
      __asm__("" : "+x"(low_column), "+x"(high_column));
      columns[i + j] = low_column;
      columns[i + j + 1] = high_column;
      offsets[i + j] += std::bit_cast<uint64_t>(low_offset);
      offsets[i + j + 1] += std::bit_cast<uint64_t>(high_offset);
    }
  }
  Field<FourLanes, product_bound<FourLanes>> product;
#pragma GCC unroll 5
  for (int k = 0; k < limb_count; ++k) {
    const uint64_t modulus_limb = k == 0 ? limb_mask - 18 : limb_mask;
    product.limbs[k] = columns[k] + columns[k + limb_count] * 19 +
                       (78 * modulus_limb - offsets[k] - offsets[k + limb_count] * 19);
  }
  return product;
}

namespace {

[[gnu::target("avx2,fma"), gnu::flatten]] void sum_terms_in_lanes(std::span<const Term> terms,
                                                                  std::span<Point> sums) {
  LaneAdder<FourLanes>::sum_terms(terms, sums);
}

}  // namespace

void sum_terms_with_avx2(std::span<const Term> terms, std::span<Point> sums) {
  sum_terms_in_lanes(terms, sums);
}

}  // namespace lemark::ed25519
#endif
