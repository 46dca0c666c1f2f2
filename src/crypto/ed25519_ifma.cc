// The eight lanes share the terms of one sum, so a single signature fills them too. Three rounds then add
// neighbouring lanes, and each round packs two vectors into one.

#include "crypto/ed25519_ifma.h"

#ifdef __x86_64__
#include <immintrin.h>

// An attribute, because a compiler flag would also apply to the inline functions that other files share.
#define LEMARK_IFMA_TARGET gnu::target("avx512f,avx512dq,avx512ifma")

namespace lemark::ed25519 {

using Lanes = uint64_t __attribute__((vector_size(lane_count * sizeof(uint64_t))));

// The instructions read 52 bits of each factor.
template <>
inline constexpr int max_factor_bound<Lanes> = 1;
static_assert(limb_unit <= uint64_t{1} << 52);
template <>
inline constexpr int product_bound<Lanes> = 534;

// The product of two limbs is low + 2^52 high, with both halves below 2^52. Column k sums the low halves for
// i + j = k and twice the high halves for i + j = k - 1. In units of 2^52, columns 0 to 9 are below 1, 4, 7,
// 10, 13, 14, 11, 8, 5 and 2. Limb 0 is the largest: below (1 + 19 * 14) * 2^52 = 534 * 2^51.
[[LEMARK_IFMA_TARGET]] inline Field<Lanes, product_bound<Lanes>> operator*(const Field<Lanes>& left,
                                                                           const Field<Lanes>& right) {
  Lanes columns[2 * limb_count];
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
    columns[k] = Lanes(column);
  }
  return {{columns[0] + columns[5] * 19, columns[1] + columns[6] * 19, columns[2] + columns[7] * 19,
           columns[3] + columns[8] * 19, columns[4] + columns[9] * 19}};
}

namespace {

using PointLanes = ExtendedPoint<Lanes>;
using Coordinate = Field<Lanes, product_bound<Lanes>>;

constexpr size_t prefetch_distance = 4 * lane_count;

// Returns the even (parity 0) or odd (parity 1) lanes of `low`, followed by those of `high`.
template <int parity>
[[LEMARK_IFMA_TARGET]] Lanes select_lanes(const Lanes& low, const Lanes& high) {
  return __builtin_shufflevector(low, high, parity, 2 + parity, 4 + parity, 6 + parity, 8 + parity,
                                 10 + parity, 12 + parity, 14 + parity);
}

template <int parity>
[[LEMARK_IFMA_TARGET]] Coordinate select_lanes(const Coordinate& low, const Coordinate& high) {
  Coordinate result;
#pragma GCC unroll 5
  for (int index = 0; index < limb_count; ++index) {
    result.limbs[index] = select_lanes<parity>(low.limbs[index], high.limbs[index]);
  }
  return result;
}

template <int parity>
[[LEMARK_IFMA_TARGET]] PointLanes select_lanes(const PointLanes& low, const PointLanes& high) {
  return {select_lanes<parity>(low.x, high.x), select_lanes<parity>(low.y, high.y),
          select_lanes<parity>(low.z, high.z), select_lanes<parity>(low.t, high.t)};
}

// Loads one field of terms[i] into lane i.
template <const Words& (Term::*get_words)() const>
[[LEMARK_IFMA_TARGET]] Field<Lanes> load_field(const Term* terms) {
  Lanes pairs[4];
#pragma GCC unroll 4
  for (size_t index = 0; index < 4; ++index) {
    const auto* low = reinterpret_cast<const __m256i*>(&(terms[2 * index].*get_words)());
    const auto* high = reinterpret_cast<const __m256i*>(&(terms[2 * index + 1].*get_words)());
    pairs[index] = Lanes(_mm512_mask_broadcast_i64x4(_mm512_maskz_broadcast_i64x4(0xff, *low), 0xf0, *high));
  }
  const Lanes even[] = {select_lanes<0>(pairs[0], pairs[1]), select_lanes<0>(pairs[2], pairs[3])};
  const Lanes odd[] = {select_lanes<1>(pairs[0], pairs[1]), select_lanes<1>(pairs[2], pairs[3])};
  const Lanes words[] = {select_lanes<0>(even[0], even[1]), select_lanes<0>(odd[0], odd[1]),
                         select_lanes<1>(even[0], even[1]), select_lanes<1>(odd[0], odd[1])};
  return unpack_words(words);
}

[[LEMARK_IFMA_TARGET]] Field<Lanes, 2> load_products(const Term* terms) {
  __mmask8 mask = 0;
#pragma GCC unroll 8
  for (size_t lane = 0; lane < lane_count; ++lane) mask |= terms[lane].is_negated << lane;
  const Field<Lanes> products = load_field<&Term::get_entry_product>(terms);
  Field<Lanes, 2> result = -products;
#pragma GCC unroll 5
  for (int index = 0; index < limb_count; ++index) {
    result.limbs[index] =
        Lanes(_mm512_mask_blend_epi64(mask, __m512i(products.limbs[index]), __m512i(result.limbs[index])));
  }
  return result;
}

// Converts eight terms to the points (4 x, 4 y, 4, 4 x y), in one multiplication.
[[LEMARK_IFMA_TARGET]] PointLanes load_points(const Term* terms) {
  const auto sum = load_field<&Term::get_sum>(terms), difference = load_field<&Term::get_difference>(terms);
  const Field<Lanes> x = to_factor(sum - difference), y = to_factor(sum + difference);
  constexpr int bound = product_bound<Lanes>;
  return {raise_bound<bound>(x + x), raise_bound<bound>(y + y), {{Lanes{} + 4}}, x * y};
}

[[LEMARK_IFMA_TARGET, gnu::flatten]] void sum_terms_in_lanes(std::span<const Term> terms,
                                                             std::span<Point> sums) {
  PointLanes vectors[max_sum_count];
  const size_t terms_per_sum = terms.size() / sums.size();
  size_t prefetched_count = 0;
  for (size_t sum_index = 0; sum_index < sums.size(); ++sum_index) {
    const size_t first = sum_index * terms_per_sum;
    PointLanes points = load_points(&terms[first]);
    for (size_t index = first + lane_count; index < first + terms_per_sum; index += lane_count) {
      const size_t prefetch_end = std::min(index + prefetch_distance, terms.size());
      while (prefetched_count < prefetch_end) terms[prefetched_count++].prefetch_entry();
      points = add_term(points, load_field<&Term::get_sum>(&terms[index]),
                        load_field<&Term::get_difference>(&terms[index]), load_products(&terms[index]));
    }
    vectors[sum_index] = points;
  }

  Field<Lanes> doubled_d;
  for (int limb = 0; limb < limb_count; ++limb) doubled_d.limbs[limb] = Lanes{} + get_doubled_d().limbs[limb];
  size_t vector_count = sums.size();
  for (size_t lanes_per_sum = lane_count; lanes_per_sum > 1; lanes_per_sum /= 2) {
    for (size_t index = 0; index < vector_count; index += 2) {
      // An unpaired vector is repeated, into lanes that follow the last sum.
      const PointLanes &low = vectors[index], &high = vectors[std::min(index + 1, vector_count - 1)];
      vectors[index / 2] = add_points(select_lanes<0>(low, high), select_lanes<1>(low, high), doubled_d);
    }
    vector_count = (vector_count + 1) / 2;
  }

  for (size_t index = 0; index < sums.size(); ++index) {
    const auto extract_lane = [lane = index % lane_count](const Coordinate& coordinate) {
      Field<uint64_t, product_bound<Lanes>> element;
      for (int limb = 0; limb < limb_count; ++limb) element.limbs[limb] = coordinate.limbs[limb][lane];
      return carry_limbs(element);
    };
    const auto& [x, y, z, t] = vectors[index / lane_count];
    sums[index] = {extract_lane(x), extract_lane(y), extract_lane(z), extract_lane(t)};
  }
}

}  // namespace

void sum_terms_with_ifma(std::span<const Term> terms, std::span<Point> sums) {
  sum_terms_in_lanes(terms, sums);
}

}  // namespace lemark::ed25519
#endif
