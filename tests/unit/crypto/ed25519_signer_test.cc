#include "crypto/ed25519_signer.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>
#include <random>

namespace lemark::ed25519 {
namespace {

class Ed25519SignerTest : public testing::TestWithParam<Backend> {};

// These nonces have every digit in every row about 100 times.
TEST_P(Ed25519SignerTest, SignsExactlyAsLibsodiumDoes) {
  if (GetParam() > detect_backend()) GTEST_SKIP() << "the CPU does not support the backend";
  ASSERT_GE(sodium_init(), 0);
  std::mt19937 generator(1);
  for (size_t index = 0; index < 1600; ++index) {
    KeySeed seed;
    Bytes message(index % 400);
    std::ranges::generate(seed, std::ref(generator));
    std::ranges::generate(message, std::ref(generator));
    PublicKey public_key;
    std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key{};
    crypto_sign_seed_keypair(public_key.data(), secret_key.data(), seed.data());
    Signature expected;
    crypto_sign_detached(expected.data(), nullptr, message.data(), message.size(), secret_key.data());
    ASSERT_EQ(sign_with_table(seed, public_key, message, GetParam()), expected) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, Ed25519SignerTest,
                         testing::Values(Backend::scalar, Backend::avx2, Backend::ifma));

}  // namespace
}  // namespace lemark::ed25519
