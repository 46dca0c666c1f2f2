#include "crypto/ed25519_point.h"

namespace lemark::ed25519 {
namespace {

constexpr Element one{{1}};
constexpr size_t prefetch_distance = 6;

const Element& get_d() {
  static const Element d = -Element{{121665}} * compute_inverse({{121666}});
  return d;
}

}  // namespace

const Element& get_doubled_d() {
  static const Element doubled_d = carry_limbs(get_d() + get_d());
  return doubled_d;
}

Point get_base_point() { return *decode_point(to_canonical_words(Element{{4}} * compute_inverse({{5}}))); }

Point add_points(const Point& left, const Point& right) { return add_points(left, right, get_doubled_d()); }

void convert_to_affine(std::span<const Point> points, std::span<AffinePoint> affine_points) {
  // Until the second loop, x holds the product of the earlier points' z.
  Element product = one;
  for (size_t index = 0; index < points.size(); ++index) {
    affine_points[index].x = product;
    product = product * points[index].z;
  }
  Element product_inverse = compute_inverse(product);
  for (size_t index = points.size(); index-- > 0;) {
    const Element z_inverse = product_inverse * affine_points[index].x;
    product_inverse = product_inverse * points[index].z;
    affine_points[index] = {points[index].x * z_inverse, points[index].y * z_inverse};
  }
}

TableEntry to_table_entry(const AffinePoint& point) {
  return {to_canonical_words(point.y + point.x), to_canonical_words(point.y - point.x),
          to_canonical_words(point.x * point.y * get_doubled_d())};
}

bool has_small_order(const AffinePoint& point) {
  // x = 0 for orders 1 and 2, and y = 0 for order 4. The double of a point has y = 0 if x^2 + y^2 = 0.
  return is_zero(point.x * point.y * (compute_square(point.x) + compute_square(point.y)));
}

Words encode_point(const AffinePoint& point) {
  Words encoding = to_canonical_words(point.y);
  encoding[3] |= to_canonical_words(point.x)[0] << 63;
  return encoding;
}

std::optional<Point> decode_point(const Words& encoding) {
  const Element y = unpack_words(encoding.data());
  const Element y_squared = compute_square(y);
  const auto root =
      find_square_root((y_squared - one) * compute_inverse(carry_limbs(get_d() * y_squared + one)));
  if (!root) return std::nullopt;
  for (const Element& x : {*root, carry_limbs(-*root)}) {
    if (encode_point({x, y}) == encoding) return Point{x, y, one, x * y};
  }
  return std::nullopt;
}

[[gnu::flatten]] void sum_terms(std::span<const Term> terms, std::span<Point> sums) {
  size_t index = 0;
  for (Point& sum : sums) {
    Point point = neutral_point;
    for (const size_t end = index + terms.size() / sums.size(); index < end; ++index) {
      if (index + prefetch_distance < terms.size()) terms[index + prefetch_distance].prefetch_entry();
      const Term& term = terms[index];
      point = add_term(point, unpack_words(term.get_sum().data()), unpack_words(term.get_difference().data()),
                       negate_if(unpack_words(term.get_entry_product().data()), uint64_t{term.is_negated}));
    }
    sum = point;
  }
}

}  // namespace lemark::ed25519
