// Compares the field arithmetic with OpenSSL's integers at the bounds of the limbs, which signatures reach
// with negligible probability.

#include "crypto/ed25519_field.h"

#include <gtest/gtest.h>
#include <openssl/bn.h>

#include <random>

namespace lemark::ed25519 {
namespace {

class Ed25519FieldTest : public testing::Test {
 protected:
  using Integer = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

  static Integer to_integer(const auto& value) {
    Integer integer(BN_new(), BN_free);
    for (int index = limb_count; index-- > 0;) {
      BN_lshift(integer.get(), integer.get(), limb_bits);
      BN_add_word(integer.get(), value.limbs[index]);
    }
    return integer;
  }

  Words compute_expected(decltype(&BN_mod_mul) operation, const auto& left, const auto& right) {
    const Integer result(BN_new(), BN_free);
    operation(result.get(), to_integer(left).get(), to_integer(right).get(), prime_.get(), context_.get());
    Words words;
    BN_bn2lebinpad(result.get(), reinterpret_cast<uint8_t*>(words.data()), sizeof words);
    return words;
  }

  template <int bound>
  Field<uint64_t, bound> draw_value() {
    const uint64_t limit = bound * limb_unit;
    const uint64_t choices[] = {
        0, 1, limb_mask - 19, limb_mask - 18, limb_mask, limb_mask + 1, limit - 1, random_() % limit};
    const uint64_t common_limb = choices[random_() % 8];
    Field<uint64_t, bound> value;
    for (uint64_t& limb : value.limbs) limb = random_() % 3 == 0 ? choices[random_() % 8] : common_limb;
    return value;
  }

  static void expect_element(const Element& value, const Words& expected) {
    for (const uint64_t limb : value.limbs) EXPECT_LT(limb, limb_unit);
    EXPECT_EQ(to_canonical_words(value), expected);
  }

  static constexpr int round_count = 10'000;
  std::mt19937_64 random_;
  const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context_{BN_CTX_new(), BN_CTX_free};
  const Integer prime_ = to_integer(Element{{limb_mask - 18, limb_mask, limb_mask, limb_mask, limb_mask}});
};

TEST_F(Ed25519FieldTest, MultipliesLargestFactors) {
  for (int round = 0; round < round_count && !HasFailure(); ++round) {
    const auto left = draw_value<max_factor_bound<uint64_t>>(),
               right = draw_value<max_factor_bound<uint64_t>>();
    expect_element(left * right, compute_expected(BN_mod_mul, left, right));
    const Element value = draw_value<1>();
    expect_element(compute_square(value), compute_expected(BN_mod_mul, value, value));
  }
}

TEST_F(Ed25519FieldTest, AddsSubtractsAndCarriesLargestLimbs) {
  for (int round = 0; round < round_count && !HasFailure(); ++round) {
    const auto left = draw_value<4095>(), right = draw_value<4095>();
    const Words sum = compute_expected(BN_mod_add, left, right);
    expect_element(carry_limbs(left + right), sum);
    expect_element(unpack_words(sum.data()), sum);
    expect_element(carry_limbs(left - right), compute_expected(BN_mod_sub, left, right));
  }
}

TEST_F(Ed25519FieldTest, FindsInversesAndSquareRoots) {
  for (int round = 0; round < round_count && !HasFailure(); ++round) {
    const Element value = draw_value<1>(), square = compute_square(value);
    expect_element(compute_inverse(value) * value, {is_zero(value) ? 0U : 1U});
    expect_element(compute_square(find_square_root(square).value()), to_canonical_words(square));
    // 2 is not a square.
    EXPECT_EQ(find_square_root(carry_limbs(square + square)).has_value(), is_zero(value));
  }
}

}  // namespace
}  // namespace lemark::ed25519
