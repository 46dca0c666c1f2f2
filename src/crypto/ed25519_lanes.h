#pragma once

// sum_terms for a vector type of 4 or 8 lanes, for which a backend defines the multiplication. The lanes
// share the terms of one sum, so a single signature fills them too. Further rounds then add neighbouring
// lanes, and each round packs two vectors into one.
//
// A backend inlines this code into a function with a target attribute. A compiler flag would also apply to
// the inline functions that other files share. No function here passes a bare vector by value, because that
// calling convention depends on the target.

#include <cstring>

#include "crypto/ed25519_point.h"

namespace lemark::ed25519 {

using FourLanes = uint64_t __attribute__((vector_size(32)));
using EightLanes = uint64_t __attribute__((vector_size(64)));

template <typename Lanes>
class LaneAdder {
 public:
  static void sum_terms(std::span<const Term> terms, std::span<Point> sums) {
    Points vectors[max_sum_count];
    const size_t terms_per_sum = terms.size() / sums.size();
    size_t prefetched_count = 0;
    for (size_t sum_index = 0; sum_index < sums.size(); ++sum_index) {
      const size_t first = sum_index * terms_per_sum;
      Points points = load_points(&terms[first]);
      for (size_t index = first + lane_count; index < first + terms_per_sum; index += lane_count) {
        const size_t prefetch_end = std::min(index + prefetch_distance, terms.size());
        while (prefetched_count < prefetch_end) terms[prefetched_count++].prefetch_entry();
        points = add_term(points, load_field<&Term::get_sum>(&terms[index]),
                          load_field<&Term::get_difference>(&terms[index]), load_products(&terms[index]));
      }
      vectors[sum_index] = points;
    }
    add_lanes(vectors, sums.size());
    for (size_t index = 0; index < sums.size(); ++index) {
      const auto& [x, y, z, t] = vectors[index / lane_count];
      const size_t lane = index % lane_count;
      sums[index] = {extract_lane(x, lane), extract_lane(y, lane), extract_lane(z, lane),
                     extract_lane(t, lane)};
    }
  }

 private:
  using Points = ExtendedPoint<Lanes>;
  using Coordinate = Field<Lanes, product_bound<Lanes>>;

  static constexpr size_t lane_count = sizeof(Lanes) / sizeof(uint64_t);
  static constexpr size_t prefetch_distance = 4 * lane_count;

  // Selects the even (parity 0) or odd (parity 1) lanes of `low`, followed by those of `high`.
  template <int parity>
  static void select_lanes(const Lanes& low, const Lanes& high, Lanes& output) {
    if constexpr (lane_count == 4) {
      output = __builtin_shufflevector(low, high, parity, 2 + parity, 4 + parity, 6 + parity);
    } else {
      output = __builtin_shufflevector(low, high, parity, 2 + parity, 4 + parity, 6 + parity, 8 + parity,
                                       10 + parity, 12 + parity, 14 + parity);
    }
  }

  template <int parity>
  static Points select_points(const Points& low, const Points& high) {
    Points result;
#pragma GCC unroll 5
    for (int limb = 0; limb < limb_count; ++limb) {
      select_lanes<parity>(low.x.limbs[limb], high.x.limbs[limb], result.x.limbs[limb]);
      select_lanes<parity>(low.y.limbs[limb], high.y.limbs[limb], result.y.limbs[limb]);
      select_lanes<parity>(low.z.limbs[limb], high.z.limbs[limb], result.z.limbs[limb]);
      select_lanes<parity>(low.t.limbs[limb], high.t.limbs[limb], result.t.limbs[limb]);
    }
    return result;
  }

  // Loads one field of terms[i] into lane i.
  template <const Words& (Term::*get_words)() const>
  static Field<Lanes> load_field(const Term* terms) {
    alignas(sizeof(Lanes)) Lanes rows[4], even[2], odd[2], words[4];
#pragma GCC unroll 4
    for (size_t index = 0; index < 4; ++index) {
      if constexpr (lane_count == 4) {
        std::memcpy(&rows[index], &(terms[index].*get_words)(), sizeof(Words));
      } else {
        FourLanes low, high;
        std::memcpy(&low, &(terms[2 * index].*get_words)(), sizeof(Words));
        std::memcpy(&high, &(terms[2 * index + 1].*get_words)(), sizeof(Words));
        rows[index] = __builtin_shufflevector(low, high, 0, 1, 2, 3, 4, 5, 6, 7);
      }
    }
#pragma GCC unroll 2
    for (size_t index = 0; index < 2; ++index) {
      select_lanes<0>(rows[2 * index], rows[2 * index + 1], even[index]);
      select_lanes<1>(rows[2 * index], rows[2 * index + 1], odd[index]);
    }
    select_lanes<0>(even[0], even[1], words[0]);
    select_lanes<0>(odd[0], odd[1], words[1]);
    select_lanes<1>(even[0], even[1], words[2]);
    select_lanes<1>(odd[0], odd[1], words[3]);
    return unpack_words(words);
  }

  static Field<Lanes, 2> load_products(const Term* terms) {
    Lanes is_negated{};
#pragma GCC unroll 8
    for (size_t lane = 0; lane < lane_count; ++lane) is_negated[lane] = terms[lane].is_negated;
    return negate_if(load_field<&Term::get_entry_product>(terms), is_negated);
  }

  // Converts terms to the points (4 x, 4 y, 4, 4 x y), in one multiplication.
  static Points load_points(const Term* terms) {
    const auto sum = load_field<&Term::get_sum>(terms), difference = load_field<&Term::get_difference>(terms);
    const Field<Lanes> x = carry_limbs(sum - difference), y = carry_limbs(sum + difference);
    constexpr int bound = product_bound<Lanes>;
    return {raise_bound<bound>(x + x), raise_bound<bound>(y + y), {{Lanes{} + 4}}, x * y};
  }

  // Replaces the vectors by the sums of their lanes, in consecutive lanes from vectors[0] on.
  static void add_lanes(Points* vectors, size_t vector_count) {
    Field<Lanes> doubled_d;
    for (int limb = 0; limb < limb_count; ++limb)
      doubled_d.limbs[limb] = Lanes{} + get_doubled_d().limbs[limb];
    for (size_t lanes_per_sum = lane_count; lanes_per_sum > 1; lanes_per_sum /= 2) {
      for (size_t index = 0; index < vector_count; index += 2) {
        // An unpaired vector is repeated, into lanes that follow the last sum.
        const Points &low = vectors[index], &high = vectors[std::min(index + 1, vector_count - 1)];
        vectors[index / 2] = add_points(select_points<0>(low, high), select_points<1>(low, high), doubled_d);
      }
      vector_count = (vector_count + 1) / 2;
    }
  }

  static Element extract_lane(const Coordinate& coordinate, size_t lane) {
    Field<uint64_t, product_bound<Lanes>> element;
    for (int limb = 0; limb < limb_count; ++limb) element.limbs[limb] = coordinate.limbs[limb][lane];
    return carry_limbs(element);
  }
};

}  // namespace lemark::ed25519
