#include "crypto/ed25519_field.h"

namespace lemark::ed25519 {
namespace {

[[gnu::flatten]] Element repeat_squaring(Element value, int count) {
  for (int index = 0; index < count; ++index) value = compute_square(value);
  return value;
}

// Returns value^(2^bit_count - 1).
Element raise_to_all_ones(const Element& value, int bit_count) {
  if (bit_count == 1) return value;
  if (bit_count % 2 == 1) return compute_square(raise_to_all_ones(value, bit_count - 1)) * value;
  const Element half = raise_to_all_ones(value, bit_count / 2);
  return repeat_squaring(half, bit_count / 2) * half;
}

}  // namespace

Element compute_inverse(const Element& value) {
  // p - 2 = (2^250 - 1) * 2^5 + 8 + 3.
  return repeat_squaring(repeat_squaring(raise_to_all_ones(value, 250), 2) * value, 3) *
         raise_to_all_ones(value, 2);
}

std::optional<Element> find_square_root(const Element& value) {
  // (p + 3) / 8 = (2^251 - 1) * 2.
  const Element candidate = compute_square(raise_to_all_ones(value, 251));
  if (is_zero(compute_square(candidate) - value)) return candidate;
  if (!is_zero(compute_square(candidate) + value)) return std::nullopt;
  // 2^((p - 1) / 4) is a square root of -1, and (p - 1) / 4 = (2^250 - 1) * 2^3 + 3.
  return candidate * repeat_squaring(raise_to_all_ones({{2}}, 250), 3) * Element{{8}};
}

}  // namespace lemark::ed25519
