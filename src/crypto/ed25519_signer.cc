// The SHA512_* functions avoid the allocation and provider dispatch of each EVP digest.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "crypto/ed25519_signer.h"

#include <openssl/sha.h>
#include <sodium.h>

#include <cstring>

namespace lemark::ed25519 {
namespace {

using Scalar = std::array<uint8_t, 32>;
using WideScalar = std::array<uint8_t, SHA512_DIGEST_LENGTH>;

// A scalar is the sum of digit[row] * 16^row, with digits from -8 to 7.
constexpr size_t row_count = 64;
constexpr size_t max_digit = 8;
static_assert(row_count % max_lane_count == 0);
// Entry i of a row is (i + 1) * 16^row * B.
using TableRow = std::array<TableEntry, max_digit>;
using BaseTable = std::array<TableRow, row_count>;

BaseTable build_base_table() {
  std::vector<Point> points;
  for (Point row_point = get_base_point(); points.size() < row_count * max_digit;
       row_point = add_points(points.back(), points.back())) {
    points.push_back(row_point);
    while (points.size() % max_digit != 0) points.push_back(add_points(points.back(), row_point));
  }
  std::vector<AffinePoint> affine_points(points.size());
  convert_to_affine(points, affine_points);
  BaseTable table{};
  for (size_t index = 0; index < points.size(); ++index)
    table[index / max_digit][index % max_digit] = to_table_entry(affine_points[index]);
  return table;
}

// Returns all ones if `bit` is 1, and 0 if it is 0. The compiler cannot turn the result into a branch.
uint64_t expand_bit(uint64_t bit) {
  uint64_t mask = -bit;
  __asm__("" : "+r"(mask));
  return mask;
}

// Returns the multiple `magnitude` of the row's point, negated if `is_negative` is 1. It reads every entry.
TableEntry select_entry(const TableRow& row, uint64_t magnitude, uint64_t is_negative) {
  using WordPair = uint64_t __attribute__((vector_size(16)));
  constexpr size_t pair_count = sizeof(TableEntry) / sizeof(WordPair);
  const auto create_mask = [&](uint64_t multiple) { return expand_bit(((magnitude ^ multiple) - 1) >> 63); };
  WordPair pairs[pair_count]{};
#pragma GCC unroll 8
  for (size_t index = 0; index < max_digit; ++index) {
    WordPair candidate[pair_count];
    std::memcpy(candidate, &row[index], sizeof candidate);
    const uint64_t mask = create_mask(index + 1);
#pragma GCC unroll 6
    for (size_t pair = 0; pair < pair_count; ++pair) pairs[pair] |= candidate[pair] & mask;
  }
  auto entry = std::bit_cast<TableEntry>(pairs);
  // The neutral point has y + x = y - x = 1.
  entry.sum[0] |= create_mask(0) & 1;
  entry.difference[0] |= create_mask(0) & 1;
  const uint64_t sign_mask = expand_bit(is_negative);
  const Words negated_product = to_canonical_words(-unpack_words(entry.product.data()));
  for (size_t word = 0; word < entry.sum.size(); ++word) {
    const uint64_t exchanged_bits = (entry.sum[word] ^ entry.difference[word]) & sign_mask;
    entry.sum[word] ^= exchanged_bits;
    entry.difference[word] ^= exchanged_bits;
    entry.product[word] ^= (entry.product[word] ^ negated_product[word]) & sign_mask;
  }
  return entry;
}

// `scalar` is below 2^253, so the last digit produces no carry.
Words multiply_base_point(const Scalar& scalar, Backend backend) {
  static const BaseTable table = build_base_table();
  TableEntry entries[row_count];
  Term terms[row_count];  // They are public: the addresses are fixed, and none is negated.
  uint64_t carry = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const uint64_t value = (scalar[row / 2] >> (row % 2 * 4) & 15U) + carry;
    carry = (value + max_digit) >> 4;  // The digit is value - 16 * carry.
    const uint64_t magnitude = value ^ ((value ^ (16 - value)) & expand_bit(carry));
    entries[row] = select_entry(table[row], magnitude, carry);
    terms[row] = {&entries[row], false};
  }
  Point sum;
  get_sum_function(backend)({terms, row_count}, {&sum, 1});
  AffinePoint point;
  convert_to_affine({&sum, 1}, {&point, 1});
  sodium_memzero(entries, sizeof entries);
  sodium_memzero(&sum, sizeof sum);
  return encode_point(point);
}

void hash_parts(std::initializer_list<ByteView> parts, WideScalar& digest) {
  SHA512_CTX context;
  SHA512_Init(&context);
  for (const ByteView part : parts) SHA512_Update(&context, part.data(), part.size());
  SHA512_Final(digest.data(), &context);
  sodium_memzero(&context, sizeof context);
}

}  // namespace

Signature sign_with_table(std::span<const uint8_t, sizeof(KeySeed)> seed, const PublicKey& public_key,
                          ByteView message, Backend backend) {
  struct {
    WideScalar expanded_key;  // The secret scalar, and the prefix of the nonce's hash.
    WideScalar digest;
    Scalar nonce;
    Scalar product;
  } secrets{};
  auto& [expanded_key, digest, nonce, product] = secrets;
  hash_parts({seed}, expanded_key);
  expanded_key[0] &= 0xf8;
  expanded_key[31] = (expanded_key[31] & 0x3f) | 0x40;
  hash_parts({ByteView(expanded_key).subspan(sizeof(Scalar)), message}, digest);
  crypto_core_ed25519_scalar_reduce(nonce.data(), digest.data());

  const auto commitment = std::bit_cast<Scalar>(multiply_base_point(nonce, backend));
  hash_parts({commitment, public_key, message}, digest);
  Scalar challenge;
  crypto_core_ed25519_scalar_reduce(challenge.data(), digest.data());
  crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), expanded_key.data());
  Signature signature;
  std::ranges::copy(commitment, signature.begin());
  crypto_core_ed25519_scalar_add(&signature[sizeof(Scalar)], product.data(), nonce.data());
  sodium_memzero(&secrets, sizeof secrets);
  return signature;
}

}  // namespace lemark::ed25519
