#include "crypto/signature.h"

#include <sodium.h>

#include "common/error.h"

namespace lemark {
namespace {

void initialize_sodium() {
  static const int status = sodium_init();
  LEMARK_CHECK(status >= 0, "sodium_init returned {}", status);
}

Signature sign_externally(ExternalSigner& signer, const PublicKey& public_key, ByteView message) {
  Signature signature;
  try {
    signature = signer.sign_message(message);
  } catch (const std::exception& error) {
    throw_error(ErrorCode::unavailable, "the key cannot sign: {}", error.what());
  }
  if (!is_signature_valid(public_key, message, signature))
    throw_error(ErrorCode::unavailable, "the key cannot sign: the signature does not match its public key");
  return signature;
}

}  // namespace

SigningKey::SigningKey(const KeySeed& seed) {
  initialize_sodium();
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

SigningKey::SigningKey(std::shared_ptr<ExternalSigner> signer) : external_signer_(std::move(signer)) {
  if (!external_signer_) throw_error(ErrorCode::invalid_argument, "signer is null");
  public_key_ = external_signer_->get_public_key();
}

SigningKey::~SigningKey() { sodium_memzero(secret_key_.data(), secret_key_.size()); }

SigningKey SigningKey::generate_key() {
  KeySeed seed;
  fill_random_bytes(seed);
  return SigningKey(seed);
}

Signature SigningKey::sign_message(ByteView message) const {
  if (external_signer_) return sign_externally(*external_signer_, public_key_, message);
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_key_.data());
  return signature;
}

KeySeed SigningKey::get_seed() const {
  if (external_signer_) throw_error(ErrorCode::invalid_argument, "an external key cannot be exported");
  KeySeed seed;
  crypto_sign_ed25519_sk_to_seed(seed.data(), secret_key_.data());
  return seed;
}

bool is_signature_valid(const PublicKey& public_key, ByteView message, const Signature& signature) {
  initialize_sodium();
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), public_key.data()) ==
         0;
}

void fill_random_bytes(std::span<uint8_t> output) {
  initialize_sodium();
  randombytes_buf(output.data(), output.size());
}

}  // namespace lemark
