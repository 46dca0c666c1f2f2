#pragma once

// Points of the curve -x^2 + y^2 = 1 + d x^2 y^2. The addition law (RFC 8032, section 5.1.4) is complete: it
// holds for every two points of the curve, of any order, and never gives z = 0.

#include <span>

#include "crypto/ed25519_field.h"

namespace lemark::ed25519 {

// The point (x / z, y / z), with t = x y / z.
template <typename Limb>
struct ExtendedPoint {
  Field<Limb, product_bound<Limb>> x, y, z, t;
};
using Point = ExtendedPoint<uint64_t>;
constexpr Point neutral_point{{}, {{1}}, {{1}}, {}};

struct AffinePoint {
  Element x, y;
};

// An affine point as the canonical y + x, y - x and 2 d x y. It spans exactly two cache lines.
struct alignas(32) TableEntry {
  Words sum, difference, product;
};

// A table entry or its negation. Negating x exchanges the sum and the difference, and negates the product.
struct Term {
  const TableEntry* entry;
  bool is_negated;

  const Words& get_sum() const { return is_negated ? entry->difference : entry->sum; }
  const Words& get_difference() const { return is_negated ? entry->sum : entry->difference; }
  const Words& get_entry_product() const { return entry->product; }
  void prefetch_entry() const {
    __builtin_prefetch(&entry->sum);
    __builtin_prefetch(&entry->product);
  }
};

// The second half of an addition. The parameters have the names of RFC 8032.
template <typename Limb>
inline ExtendedPoint<Limb> finish_addition(const auto& a, const auto& b, const auto& c, const auto& d) {
  const auto e = to_factor(b - a);
  const auto f = to_factor(d - c);
  const auto g = to_factor(d + c);
  const auto h = to_factor(b + a);
  return {e * f, g * h, f * g, e * h};
}

// Adds the unpacked fields of a Term, in 7 multiplications.
template <typename Limb>
inline ExtendedPoint<Limb> add_term(const ExtendedPoint<Limb>& point, const Field<Limb>& sum,
                                    const Field<Limb>& difference, const Field<Limb, 2>& product) {
  return finish_addition<Limb>(to_factor(point.y - point.x) * difference, to_factor(point.y + point.x) * sum,
                               to_factor(point.t) * to_factor(product), point.z + point.z);
}

// `doubled_d` is get_doubled_d() in each lane.
template <typename Limb>
inline ExtendedPoint<Limb> add_points(const ExtendedPoint<Limb>& left, const ExtendedPoint<Limb>& right,
                                      const Field<Limb>& doubled_d) {
  return finish_addition<Limb>(to_factor(left.y - left.x) * to_factor(right.y - right.x),
                               to_factor(left.y + left.x) * to_factor(right.y + right.x),
                               to_factor(to_factor(left.t) * doubled_d) * to_factor(right.t),
                               to_factor(left.z + left.z) * to_factor(right.z));
}

const Element& get_doubled_d();
Point get_base_point();
Point add_points(const Point& left, const Point& right);
// Uses one inversion for all points. The spans have equal sizes.
void convert_to_affine(std::span<const Point> points, std::span<AffinePoint> affine_points);
TableEntry to_table_entry(const AffinePoint& point);
// Whether the order divides 8.
bool has_small_order(const AffinePoint& point);

Words encode_point(const AffinePoint& point);
// Returns a point with z = 1, or nullopt unless `encoding` is the canonical encoding of a point.
std::optional<Point> decode_point(const Words& encoding);

constexpr size_t max_lane_count = 8;
constexpr size_t max_sum_count = 32;

// Sets sums[i] to the sum of the i-th of sums.size() equal parts of `terms`. There are 1 to max_sum_count
// sums, and the size of a part is a positive multiple of max_lane_count.
void sum_terms(std::span<const Term> terms, std::span<Point> sums);
#ifdef __x86_64__
void sum_terms_with_avx2(std::span<const Term> terms, std::span<Point> sums);
void sum_terms_with_ifma(std::span<const Term> terms, std::span<Point> sums);
#endif

}  // namespace lemark::ed25519
