#pragma once

#include "common/bytes.h"

namespace lemark {

using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;
using KeySeed = std::array<uint8_t, 32>;

// An Ed25519 private key. Const methods are thread-safe.
class SigningKey {
 public:
  explicit SigningKey(const KeySeed& seed);
  SigningKey(const SigningKey&) = default;
  SigningKey& operator=(const SigningKey&) = default;
  ~SigningKey();
  static SigningKey generate_key();

  Signature sign_message(ByteView message) const;
  const PublicKey& get_public_key() const { return public_key_; }
  KeySeed get_seed() const;

 private:
  std::array<uint8_t, 64> secret_key_{};
  PublicKey public_key_{};
};

bool is_signature_valid(const PublicKey& public_key, ByteView message, const Signature& signature);

// Fills `output` from the operating system's random number generator.
void fill_random_bytes(std::span<uint8_t> output);

}  // namespace lemark
