// The SHA512_* functions avoid the allocation and provider dispatch of each EVP digest.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "crypto/ed25519_verifier.h"

#include <openssl/sha.h>
#include <sodium.h>

#include <cstring>

namespace lemark::ed25519 {
namespace {

// A scalar below L < 2^253, little-endian, and zeros so that 8 bytes can be read at each of its bytes.
using PaddedScalar = std::array<uint8_t, 40>;
constexpr size_t scalar_bytes = 32;

// A scalar is the sum of digit[row] * 2^(window_bits * row), with digits from -max_digit to max_digit. The
// table of a point P holds column * 2^(window_bits * row) * P, for each column from 0 to max_digit.
template <size_t window_bits>
struct TableLayout {
  // The last row covers at most window_bits - 1 of the 253 bits, so it absorbs a carry and produces none.
  static constexpr size_t row_count = 253 / window_bits + 1;
  static constexpr int max_digit = 1 << (window_bits - 1);
  static constexpr size_t column_count = max_digit + 1;

  static HugePageVector<TableEntry> build_entries(Point row_point) {
    HugePageVector<TableEntry> entries;
    entries.reserve(row_count * column_count);
    std::vector<Point> points(column_count, neutral_point);
    std::vector<AffinePoint> affine_points(column_count);
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 1; column < column_count; ++column) {
        points[column] = add_points(points[column - 1], row_point);
      }
      convert_to_affine(points, affine_points);
      for (const AffinePoint& point : affine_points) entries.push_back(to_table_entry(point));
      row_point = add_points(points.back(), points.back());
    }
    return entries;
  }

  // Writes row_count terms whose sum is scalar * P, or its negation.
  static void select_terms(const TableEntry* entries, const PaddedScalar& scalar, bool is_negated,
                           Term* terms) {
    int carry = 0;
#pragma GCC unroll 64
    for (size_t row = 0; row < row_count; ++row) {
      uint64_t bits = 0;
      std::memcpy(&bits, &scalar[row * window_bits / 8], sizeof bits);
      int digit = static_cast<int>((bits >> (row * window_bits % 8)) & (2 * max_digit - 1)) + carry;
      carry = (digit + max_digit - 1) >> window_bits;  // 1 if digit > max_digit.
      digit -= carry << window_bits;
      terms[row] = {&entries[row * column_count + std::abs(digit)], (digit < 0) != is_negated};
    }
  }
};

template <TableSize size>
using KeyLayout = TableLayout<size == TableSize::large ? 8 : 4>;
using BaseLayout = TableLayout<11>;

// Returns nullopt if S breaks rule 2.
std::optional<PaddedScalar> parse_response(const Signature& signature) {
  PaddedScalar response{};
  std::memcpy(response.data(), &signature[scalar_bytes], scalar_bytes);
  if (response[scalar_bytes - 1] < 0x10) return response;  // S < 2^252 < L.
  std::array<uint8_t, 2 * scalar_bytes> wide{};
  std::memcpy(wide.data(), response.data(), scalar_bytes);
  PaddedScalar reduced{};
  crypto_core_ed25519_scalar_reduce(reduced.data(), wide.data());
  return reduced == response ? std::optional(response) : std::nullopt;
}

// Returns h.
PaddedScalar compute_challenge(const TableCheck& check) {
  SHA512_CTX context;
  SHA512_Init(&context);
  SHA512_Update(&context, check.signature->data(), sizeof(Words));
  SHA512_Update(&context, check.table->public_key.data(), sizeof(PublicKey));
  SHA512_Update(&context, check.message.data(), check.message.size());
  std::array<uint8_t, SHA512_DIGEST_LENGTH> digest;
  SHA512_Final(digest.data(), &context);
  PaddedScalar challenge{};
  crypto_core_ed25519_scalar_reduce(challenge.data(), digest.data());
  return challenge;
}

auto get_sum_function([[maybe_unused]] Backend backend) {
#ifdef __x86_64__
  if (backend == Backend::ifma) return sum_terms_with_ifma;
  if (backend == Backend::avx2) return sum_terms_with_avx2;
#endif
  return sum_terms;
}

const HugePageVector<TableEntry>& get_base_entries() {
  // Never freed, because other threads may verify while the process exits.
  static const auto& entries = *new std::vector(BaseLayout::build_entries(get_base_point()));
  return entries;
}

// For each check whose table has `size`, writes its address to `summed_checks` and S B - h A to `sums`.
// Returns their number.
template <TableSize size>
size_t compute_sums(std::span<TableCheck> checks, Backend backend, TableCheck** summed_checks, Point* sums) {
  constexpr size_t terms_per_signature = KeyLayout<size>::row_count + BaseLayout::row_count;
  static_assert(terms_per_signature % max_lane_count == 0);
  Term terms[max_sum_count * terms_per_signature];
  size_t count = 0;
  for (TableCheck& check : checks) {
    if (check.table->size != size) continue;
    const std::optional<PaddedScalar> response = parse_response(*check.signature);
    check.is_valid = response.has_value();
    Term* base_terms = &terms[count * terms_per_signature];
    BaseLayout::select_terms(get_base_entries().data(), response.value_or(PaddedScalar{}), false, base_terms);
    KeyLayout<size>::select_terms(check.table->entries.data(), compute_challenge(check), true,
                                  base_terms + BaseLayout::row_count);
    summed_checks[count++] = &check;
  }
  if (count > 0) get_sum_function(backend)({terms, count * terms_per_signature}, {sums, count});
  return count;
}

// There are 1 to max_sum_count checks. They share one inversion.
void check_group(std::span<TableCheck> checks, Backend backend) {
  TableCheck* summed_checks[max_sum_count];
  Point sums[max_sum_count];
  size_t count = compute_sums<TableSize::large>(checks, backend, summed_checks, sums);
  if (count < checks.size())
    count += compute_sums<TableSize::small>(checks, backend, summed_checks + count, sums + count);
  AffinePoint points[max_sum_count];
  convert_to_affine({sums, count}, {points, count});
  for (size_t index = 0; index < count; ++index) {
    TableCheck& check = *summed_checks[index];
    check.is_valid =
        check.is_valid && !has_small_order(points[index]) &&
        std::memcmp(encode_point(points[index]).data(), check.signature->data(), sizeof(Words)) == 0;
  }
}

}  // namespace

std::shared_ptr<const KeyTable> build_key_table(const PublicKey& public_key, TableSize size) {
  const std::optional<Point> point = decode_point(std::bit_cast<Words>(public_key));
  if (!point || has_small_order({point->x, point->y})) return nullptr;
  return std::make_shared<KeyTable>(KeyTable{public_key, size,
                                             size == TableSize::large
                                                 ? KeyLayout<TableSize::large>::build_entries(*point)
                                                 : KeyLayout<TableSize::small>::build_entries(*point)});
}

Backend detect_backend() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    const bool has_ifma = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512ifma");
    return has_ifma ? Backend::ifma : Backend::avx2;
  }
#endif
  return Backend::scalar;
}

void check_with_tables(std::span<TableCheck> checks, Backend backend) {
  for (size_t first = 0; first < checks.size(); first += max_sum_count) {
    check_group(checks.subspan(first, std::min(max_sum_count, checks.size() - first)), backend);
  }
}

}  // namespace lemark::ed25519
