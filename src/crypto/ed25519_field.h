#pragma once

// Arithmetic modulo p = 2^255 - 19, in variable time and so only for public data. The type of each value
// states a bound on its limbs, and the static assertions check that no operation overflows.

#include <array>
#include <bit>
#include <cstdint>
#include <optional>

namespace lemark::ed25519 {

static_assert(std::endian::native == std::endian::little);
using Words = std::array<uint64_t, 4>;  // A 256-bit integer, least significant word first.

constexpr int limb_count = 5;
constexpr int limb_bits = 51;
constexpr uint64_t limb_mask = (uint64_t{1} << limb_bits) - 1;
constexpr uint64_t limb_unit = (uint64_t{1} << limb_bits) + (uint64_t{1} << 18);

// The sum of limbs[i] * 2^(51 i), where each limb is below bound * limb_unit. Limb is uint64_t, or a vector
// of uint64_t with one element of the field in each lane.
template <typename Limb, int bound = 1>
struct alignas(sizeof(Limb)) Field {
  static_assert(bound <= UINT64_MAX / limb_unit);
  Limb limbs[limb_count];
};
using Element = Field<uint64_t>;

template <int new_bound, typename Limb, int bound>
inline Field<Limb, new_bound> raise_bound(const Field<Limb, bound>& value) {
  static_assert(bound <= new_bound);
  const auto& a = value.limbs;
  return {{a[0], a[1], a[2], a[3], a[4]}};
}

template <typename Limb, int left_bound, int right_bound>
inline Field<Limb, left_bound + right_bound> operator+(const Field<Limb, left_bound>& left,
                                                       const Field<Limb, right_bound>& right) {
  const auto &a = left.limbs, &b = right.limbs;
  return {{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]}};
}

// Subtracts from (bound + 1) * p, whose limbs exceed those of `value`.
template <typename Limb, int bound>
inline Field<Limb, bound + 1> operator-(const Field<Limb, bound>& value) {
  constexpr uint64_t first = (bound + 1) * (limb_mask - 18), other = (bound + 1) * limb_mask;
  static_assert(first >= bound * limb_unit);
  const auto& a = value.limbs;
  return {{first - a[0], other - a[1], other - a[2], other - a[3], other - a[4]}};
}

template <typename Limb, int left_bound, int right_bound>
inline auto operator-(const Field<Limb, left_bound>& left, const Field<Limb, right_bound>& right) {
  return left + -right;
}

// `is_negated` is 0 or 1 in each lane. It uses a mask, because the sign of a digit is not predictable.
template <typename Limb>
inline Field<Limb, 2> negate_if(const Field<Limb>& value, const Limb& is_negated) {
  Field<Limb, 2> result = -value;
#pragma GCC unroll 5
  for (int index = 0; index < limb_count; ++index) {
    result.limbs[index] = (result.limbs[index] & -is_negated) | (value.limbs[index] & ~-is_negated);
  }
  return result;
}

// Each carry is below 2^13, and 19 times that is below 2^18.
template <typename Limb, int bound>
inline Field<Limb> carry_limbs(const Field<Limb, bound>& value) {
  const auto& a = value.limbs;
  return {{(a[0] & limb_mask) + (a[4] >> limb_bits) * 19, (a[1] & limb_mask) + (a[0] >> limb_bits),
           (a[2] & limb_mask) + (a[1] >> limb_bits), (a[3] & limb_mask) + (a[2] >> limb_bits),
           (a[4] & limb_mask) + (a[3] >> limb_bits)}};
}

// Splits bits 0 to 254 of four words into limbs below 2^51.
template <typename Limb>
inline Field<Limb> unpack_words(const Limb* words) {
  return {{words[0] & limb_mask, (words[0] >> 51 | words[1] << 13) & limb_mask,
           (words[1] >> 38 | words[2] << 26) & limb_mask, (words[2] >> 25 | words[3] << 39) & limb_mask,
           words[3] >> 12 & limb_mask}};
}

// The highest bound that operator* accepts, and the bound of its result.
template <typename Limb>
inline constexpr int max_factor_bound = 7;
template <typename Limb>
inline constexpr int product_bound = 1;

// Carries `value` if operator* would not accept it.
template <typename Limb, int bound>
inline auto to_factor(const Field<Limb, bound>& value) {
  if constexpr (bound <= max_factor_bound<Limb>) {
    return value;
  } else {
    return carry_limbs(value);
  }
}

using Column = __uint128_t;

// Carries the columns of a product whose factors have limbs below 7 * limb_unit < 2^54. Column 0 is the
// largest, below (1 + 4 * 19) * 2^108 < 2^114.3, so each carry is below 2^64. Column 4 is below
// 5 * 2^108 + 2^64, so `first` is below 96 * 2^57 < 2^64, and its carry is below 2^13.
inline Element carry_columns(Column c0, Column c1, Column c2, Column c3, Column c4) {
  const auto get_limb = [](Column column) { return static_cast<uint64_t>(column) & limb_mask; };
  const auto get_carry = [](Column column) { return static_cast<uint64_t>(column >> limb_bits); };
  c1 += get_carry(c0);
  c2 += get_carry(c1);
  c3 += get_carry(c2);
  c4 += get_carry(c3);
  const uint64_t first = get_limb(c0) + get_carry(c4) * 19;
  return {{first & limb_mask, get_limb(c1) + (first >> limb_bits), get_limb(c2), get_limb(c3), get_limb(c4)}};
}

template <int left_bound, int right_bound>
inline Element operator*(const Field<uint64_t, left_bound>& left, const Field<uint64_t, right_bound>& right) {
  static_assert(left_bound <= max_factor_bound<uint64_t> && right_bound <= max_factor_bound<uint64_t>);
  const auto &a = left.limbs, &b = right.limbs;
  // 2^255 = 19 modulo p.
  const uint64_t b1 = b[1] * 19, b2 = b[2] * 19, b3 = b[3] * 19, b4 = b[4] * 19;
  const auto sum_column = [&](uint64_t f0, uint64_t f1, uint64_t f2, uint64_t f3, uint64_t f4) {
    return Column{a[0]} * f0 + Column{a[1]} * f1 + Column{a[2]} * f2 + Column{a[3]} * f3 + Column{a[4]} * f4;
  };
  return carry_columns(sum_column(b[0], b4, b3, b2, b1), sum_column(b[1], b[0], b4, b3, b2),
                       sum_column(b[2], b[1], b[0], b4, b3), sum_column(b[3], b[2], b[1], b[0], b4),
                       sum_column(b[4], b[3], b[2], b[1], b[0]));
}

// The columns are those of value * value.
inline Element compute_square(const Element& value) {
  const auto [a0, a1, a2, a3, a4] = value.limbs;
  return carry_columns(Column{a0} * a0 + Column{a1} * (a4 * 38) + Column{a2} * (a3 * 38),
                       Column{a0} * (a1 * 2) + Column{a2} * (a4 * 38) + Column{a3} * (a3 * 19),
                       Column{a0} * (a2 * 2) + Column{a1} * a1 + Column{a3} * (a4 * 38),
                       Column{a0} * (a3 * 2) + Column{a1} * (a2 * 2) + Column{a4} * (a4 * 19),
                       Column{a0} * (a4 * 2) + Column{a1} * (a3 * 2) + Column{a2} * a2);
}

// Returns the representative below p.
template <int bound>
inline Words to_canonical_words(const Field<uint64_t, bound>& value) {
  // The carried value is below 2 p, and it is at least p exactly if adding 19 carries into bit 255.
  Element carried = carry_limbs(value);
  auto& a = carried.limbs;
  uint64_t quotient = 19;
  for (const uint64_t limb : a) quotient = (limb + quotient) >> limb_bits;
  uint64_t carry = quotient * 19;
  for (uint64_t& limb : a) {
    limb += carry;
    carry = limb >> limb_bits;
    limb &= limb_mask;
  }
  return {a[0] | a[1] << 51, a[1] >> 13 | a[2] << 38, a[2] >> 26 | a[3] << 25, a[3] >> 39 | a[4] << 12};
}

template <int bound>
inline bool is_zero(const Field<uint64_t, bound>& value) {
  return to_canonical_words(value) == Words{};
}

// Returns value^(p - 2), which is 0 for 0.
Element compute_inverse(const Element& value);
// Returns nullopt if `value` is not a square.
std::optional<Element> find_square_root(const Element& value);

}  // namespace lemark::ed25519
