#include <gtest/gtest.h>

#include <cfenv>

#include "unit/crypto/signature_cases.h"

namespace lemark::signature_cases {
namespace {

using ed25519::Backend;

class Ed25519VerifierTest : public testing::TestWithParam<Backend> {
 protected:
  void SetUp() override {
    if (GetParam() > ed25519::detect_backend()) GTEST_SKIP() << "the CPU does not support the backend";
  }

  // Compares the verdicts on cases_ with libsodium's.
  size_t count_accepted_cases() const {
    const std::vector<bool> verdicts = get_table_verdicts(cases_, GetParam());
    EXPECT_EQ(verdicts, get_libsodium_verdicts(cases_));
    return std::ranges::count(verdicts, true);
  }

  SignatureCase& add_valid_case(uint8_t key_seed, const Bytes& message) {
    const SigningKey key({key_seed});
    return cases_.emplace_back(SignatureCase{key.get_public_key(), message, key.sign_message(message)});
  }

  const Encoding secret_ = hash_to_scalar({to_byte_view("secret")});
  const Encoding nonce_ = hash_to_scalar({to_byte_view("nonce")});
  std::vector<SignatureCase> cases_;
};

// The canonical and the non-canonical encodings of the points of small order.
std::vector<Encoding> list_small_order_encodings() {
  std::vector<Encoding> encodings{get_field_prime(), add_integers(get_field_prime(), {1})};
  encodings.insert(encodings.end(), get_torsion_points().begin(), get_torsion_points().end());
  for (const Encoding& encoding : std::vector(encodings)) encodings.push_back(flip_sign(encoding));
  return encodings;
}

TEST_P(Ed25519VerifierTest, AcceptsEveryMessageSize) {
  for (size_t size = 0; size < 600; ++size) add_valid_case(size % 16, Bytes(size, size));
  add_valid_case(0, Bytes(100'000));
  EXPECT_EQ(count_accepted_cases(), cases_.size());
}

// The AVX2 backend multiplies doubles.
TEST_P(Ed25519VerifierTest, AcceptsInEveryRoundingMode) {
  for (uint8_t seed = 0; seed < 64; ++seed) add_valid_case(seed % 2, {seed});
  for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST}) {
    ASSERT_EQ(std::fesetround(mode), 0);
    EXPECT_EQ(count_accepted_cases(), cases_.size()) << "rounding mode " << mode;
  }
}

TEST_P(Ed25519VerifierTest, RefusesEveryBitFlip) {
  for (size_t bit = 0; bit < 512; ++bit) add_valid_case(1, {1}).signature[bit / 8] ^= 1 << bit % 8;
  for (size_t bit = 0; bit < 8; ++bit) {
    add_valid_case(1, {1}).message[0] ^= 1 << bit;
    add_valid_case(1, {1}).public_key.back() ^= 1 << bit;
  }
  EXPECT_EQ(count_accepted_cases(), 0);
}

// The challenge covers the altered encoding, so only the final comparison can refuse these.
TEST_P(Ed25519VerifierTest, ComparesEveryBitOfCommitment) {
  for (size_t bit = 0; bit < 256; ++bit) {
    Encoding commitment = make_point(nonce_, 0);
    commitment[bit / 8] ^= 1 << bit % 8;
    cases_.push_back(sign_case(secret_, make_point(secret_, 0), nonce_, commitment, {}));
  }
  EXPECT_EQ(count_accepted_cases(), 0);
}

TEST_P(Ed25519VerifierTest, GivesSeparateVerdictsInEveryGroupSize) {
  for (uint8_t size = 0; size <= 70; ++size) {
    EXPECT_EQ(count_accepted_cases(), size - size / 3);
    add_valid_case(1, {size}).signature[size % 64] ^= size % 3 == 2 ? 0x80 : 0;
  }
}

TEST_P(Ed25519VerifierTest, RefusesUnreducedResponse) {
  SignatureCase unreduced = add_valid_case(1, {1});
  for (int multiple = 1; multiple < 16; ++multiple) {
    unreduced.set_response(add_integers(unreduced.get_response(), get_group_order()));
    cases_.push_back(unreduced);
  }
  for (const Encoding& response :
       {Encoding{}, get_max_scalar(), get_group_order(), flip_sign(get_field_prime())}) {
    add_valid_case(1, {1}).set_response(response);
  }
  EXPECT_EQ(count_accepted_cases(), 1);
}

// The cofactored equation would accept all of these.
TEST_P(Ed25519VerifierTest, AcceptsMixedOrderOnlyIfTorsionCancels) {
  size_t expected_count = 0;
  for (size_t index = 0; index < 256; ++index) {
    const size_t key_torsion = index % 8, commitment_torsion = index / 8 % 8;
    const Encoding key = make_point(secret_, key_torsion),
                   commitment = make_point(nonce_, commitment_torsion);
    cases_.push_back(sign_case(secret_, key, nonce_, commitment, Bytes(index)));
    const Encoding challenge = hash_to_scalar({commitment, key, Bytes(index)});
    expected_count += (challenge[0] * key_torsion + commitment_torsion) % 8 == 0;
  }
  EXPECT_EQ(count_accepted_cases(), expected_count);
}

// The equation holds for about one in eight of the canonical cases.
TEST_P(Ed25519VerifierTest, RefusesSmallOrderCommitment) {
  for (const Encoding& commitment : list_small_order_encodings()) {
    for (uint8_t index = 0; index < 40; ++index) {
      cases_.push_back(sign_case(secret_, make_point(secret_, index == 0 ? 0 : 1), {}, commitment, {index}));
    }
  }
  EXPECT_EQ(count_accepted_cases(), 0);
}

TEST_P(Ed25519VerifierTest, RefusesSmallOrderKey) {
  for (const Encoding& key : list_small_order_encodings()) {
    for (uint8_t index = 0; index < 40; ++index) {
      cases_.push_back(sign_case({}, key, nonce_, make_point(nonce_, 0), {index}));
    }
  }
  EXPECT_EQ(count_accepted_cases(), 0);
}

TEST_P(Ed25519VerifierTest, AcceptsExtremeScalars) {
  for (const Encoding& secret : {Encoding{1}, Encoding{2}, get_max_scalar()}) {
    for (const Encoding& nonce : {Encoding{1}, Encoding{2}, get_max_scalar()}) {
      cases_.push_back(sign_case(secret, make_point(secret, 0), nonce, make_point(nonce, 0), {}));
    }
  }
  EXPECT_EQ(count_accepted_cases(), cases_.size());
}

// These points have coordinates near 0 and p, whose limbs are extreme, and their sums include doublings.
TEST_P(Ed25519VerifierTest, SumsPointsWithExtremeCoordinates) {
  std::vector<Encoding> encodings(get_torsion_points().begin(), get_torsion_points().end());
  for (const Encoding& torsion : get_torsion_points()) encodings.push_back(add_encoded_points(torsion, {3}));
  auto sum_terms = ed25519::sum_terms;
#ifdef __x86_64__
  if (GetParam() == Backend::avx2) sum_terms = ed25519::sum_terms_with_avx2;
  if (GetParam() == Backend::ifma) sum_terms = ed25519::sum_terms_with_ifma;
#endif
  const auto to_entry = [](const Encoding& encoding) {
    const ed25519::Point point = ed25519::decode_point(std::bit_cast<ed25519::Words>(encoding)).value();
    return ed25519::to_table_entry({point.x, point.y});
  };
  for (const Encoding& added : encodings) {
    for (const Encoding& subtracted : encodings) {
      const ed25519::TableEntry added_entry = to_entry(added), subtracted_entry = to_entry(subtracted);
      std::vector<ed25519::Term> terms;
      Encoding expected = neutral_encoding;
      for (size_t index = 0; index < 24; ++index) {
        const bool is_negated = index % 3 == 0;
        terms.push_back({is_negated ? &subtracted_entry : &added_entry, is_negated});
        const auto combine_points = is_negated ? crypto_core_ed25519_sub : crypto_core_ed25519_add;
        ASSERT_EQ(combine_points(expected.data(), expected.data(), (is_negated ? subtracted : added).data()),
                  0);
      }
      ed25519::Point sum;
      sum_terms(terms, {&sum, 1});
      ed25519::AffinePoint affine_sum;
      ed25519::convert_to_affine({&sum, 1}, {&affine_sum, 1});
      EXPECT_EQ(std::bit_cast<Encoding>(ed25519::encode_point(affine_sum)), expected);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Ed25519VerifierTest,
                         testing::Values(Backend::scalar, Backend::avx2, Backend::ifma),
                         [](const auto& test) { return backend_names[test.index]; });

TEST(Ed25519KeyTableTest, NeedsCanonicalEncodingOfPoint) {
  for (uint8_t y = 2; y < 19; ++y) {
    for (const Encoding& key : {Encoding{y}, flip_sign({y})}) {
      Encoding sum;
      const bool is_point = crypto_core_ed25519_add(sum.data(), key.data(), key.data()) == 0;
      EXPECT_EQ(ed25519::build_key_table(key) != nullptr, is_point) << int{y};
      EXPECT_EQ(ed25519::build_key_table(add_integers(key, get_field_prime())), nullptr) << int{y};
    }
  }
}

}  // namespace
}  // namespace lemark::signature_cases
