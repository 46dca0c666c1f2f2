#pragma once

#include <memory>

#include "common/bytes.h"

namespace lemark {

using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;
using KeySeed = std::array<uint8_t, 32>;

// Signs with an Ed25519 key that this process cannot read, such as one in an HSM.
class ExternalSigner {
 public:
  virtual ~ExternalSigner() = default;
  virtual PublicKey get_public_key() = 0;
  // Must be thread-safe. It may block, and throws while the key is unavailable.
  virtual Signature sign_message(ByteView message) = 0;
};

// An Ed25519 private key, in memory or behind an ExternalSigner. Const methods are thread-safe.
class SigningKey {
 public:
  explicit SigningKey(const KeySeed& seed);
  explicit SigningKey(std::shared_ptr<ExternalSigner> signer);
  SigningKey(const SigningKey&) = default;
  SigningKey& operator=(const SigningKey&) = default;
  ~SigningKey();
  static SigningKey generate_key();

  // With an external key, it blocks, and throws Error(unavailable) unless the signer returns a valid
  // signature.
  Signature sign_message(ByteView message) const;
  const PublicKey& get_public_key() const { return public_key_; }
  bool is_external() const { return external_signer_ != nullptr; }
  // Throws Error(invalid_argument) for an external key.
  KeySeed get_seed() const;

 private:
  std::array<uint8_t, 64> secret_key_{};
  PublicKey public_key_{};
  std::shared_ptr<ExternalSigner> external_signer_;
};

bool is_signature_valid(const PublicKey& public_key, ByteView message, const Signature& signature);

// Fills `output` from the operating system's random number generator.
void fill_random_bytes(std::span<uint8_t> output);

}  // namespace lemark
