#pragma once

// Builds unusual Ed25519 keys and signatures with libsodium's arithmetic alone, and compares verdicts.

#include <sodium.h>

#include <algorithm>
#include <map>

#include "common/error.h"
#include "crypto/ed25519_verifier.h"

namespace lemark::signature_cases {

using Encoding = std::array<uint8_t, 32>;  // Of a point, or of a little-endian integer.
constexpr Encoding neutral_encoding{1};
constexpr std::array backend_names{"scalar", "avx2", "ifma"};  // In the order of Backend.

struct SignatureCase {
  PublicKey public_key{};
  Bytes message;
  Signature signature{};

  Encoding get_response() const { return std::bit_cast<std::array<Encoding, 2>>(signature)[1]; }
  void set_response(const Encoding& response) { std::ranges::copy(response, &signature[sizeof(Encoding)]); }
};

// Modulo 2^256.
inline Encoding add_integers(Encoding left, const Encoding& right) {
  sodium_add(left.data(), right.data(), left.size());
  return left;
}

inline Encoding get_max_scalar() {
  Encoding scalar;
  crypto_core_ed25519_scalar_negate(scalar.data(), Encoding{1}.data());
  return scalar;
}

inline Encoding get_group_order() { return add_integers(get_max_scalar(), {1}); }

inline Encoding get_field_prime() {
  Encoding prime;
  prime.fill(0xff);
  prime.front() -= 18;
  prime.back() = 0x7f;
  return prime;
}

inline Encoding flip_sign(Encoding point) {
  point.back() ^= 0x80;
  return point;
}

inline Encoding add_encoded_points(const Encoding& left, const Encoding& right) {
  Encoding sum;
  LEMARK_CHECK(crypto_core_ed25519_add(sum.data(), left.data(), right.data()) == 0,
               "a summand is not a point");
  return sum;
}

// Element i is i times a point of order 8.
inline const std::array<Encoding, 8>& get_torsion_points() {
  static const auto points = [] {
    // The point with y = 3 has order 8 L.
    const Encoding order = get_group_order();
    Encoding generator = neutral_encoding;
    for (size_t bit = 256; bit-- > 0;) {
      generator = add_encoded_points(generator, generator);
      if ((order[bit / 8] >> bit % 8 & 1) != 0) generator = add_encoded_points(generator, {3});
    }
    std::array<Encoding, 8> multiples{neutral_encoding};
    for (size_t index = 1; index < 8; ++index) {
      multiples[index] = add_encoded_points(multiples[index - 1], generator);
    }
    LEMARK_CHECK(multiples[4] != neutral_encoding, "the generator does not have order 8");
    return multiples;
  }();
  return points;
}

// Returns scalar * B plus a torsion point. `scalar` is below L.
inline Encoding make_point(const Encoding& scalar, size_t torsion_index) {
  Encoding point = neutral_encoding;
  LEMARK_CHECK(
      scalar == Encoding{} || crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) == 0,
      "the scalar is a multiple of the group order");
  return torsion_index == 0 ? point : add_encoded_points(point, get_torsion_points().at(torsion_index));
}

inline Encoding hash_to_scalar(std::initializer_list<ByteView> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  std::array<uint8_t, crypto_hash_sha512_BYTES> digest;
  crypto_hash_sha512_final(&state, digest.data());
  Encoding scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), digest.data());
  return scalar;
}

// Returns the signature (commitment, nonce + h * secret), whatever the two encodings are.
inline SignatureCase sign_case(const Encoding& secret, const PublicKey& public_key, const Encoding& nonce,
                               const Encoding& commitment, Bytes message) {
  const Encoding challenge = hash_to_scalar({commitment, public_key, message});
  Encoding product, response;
  crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), secret.data());
  crypto_core_ed25519_scalar_add(response.data(), product.data(), nonce.data());
  return {public_key, std::move(message), std::bit_cast<Signature>(std::array{commitment, response})};
}

inline std::vector<bool> get_libsodium_verdicts(std::span<const SignatureCase> cases) {
  std::vector<bool> verdicts;
  for (const auto& [public_key, message, signature] : cases) {
    verdicts.push_back(is_signature_valid(public_key, message, signature));
  }
  return verdicts;
}

// Checks all cases in one call, each with a table of both sizes. A key that gets no table verifies nothing.
inline std::vector<bool> get_table_verdicts(std::span<const SignatureCase> cases, ed25519::Backend backend) {
  std::map<PublicKey, std::array<std::shared_ptr<const ed25519::KeyTable>, 2>> tables;
  std::vector<ed25519::TableCheck> checks;
  for (const auto& [public_key, message, signature] : cases) {
    if (!tables.contains(public_key)) {
      tables[public_key] = {ed25519::build_key_table(public_key, ed25519::TableSize::large),
                            ed25519::build_key_table(public_key, ed25519::TableSize::small)};
    }
    for (const auto& table : tables[public_key]) {
      if (table) checks.push_back({table.get(), message, &signature});
    }
  }
  // Groups of one size are checked too, since their number of sums differs from that of a mixed group.
  std::vector<ed25519::TableCheck> sorted_checks = checks;
  std::ranges::stable_sort(sorted_checks, {}, [](const auto& check) { return check.table->size; });
  ed25519::check_with_tables(checks, backend);
  ed25519::check_with_tables(sorted_checks, backend);
  const size_t pair_count = checks.size() / 2;
  std::vector<bool> verdicts;
  size_t index = 0;
  for (const SignatureCase& checked : cases) {
    verdicts.push_back(false);
    if (!tables[checked.public_key][0]) continue;
    const bool is_valid = checks[2 * index].is_valid;
    LEMARK_CHECK(checks[2 * index + 1].is_valid == is_valid && sorted_checks[index].is_valid == is_valid &&
                     sorted_checks[pair_count + index].is_valid == is_valid,
                 "the verdict of case {} depends on the table size or the group", verdicts.size() - 1);
    verdicts.back() = is_valid;
    ++index;
  }
  return verdicts;
}

}  // namespace lemark::signature_cases
