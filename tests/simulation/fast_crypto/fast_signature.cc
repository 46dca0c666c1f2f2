// Replaces libsodium's Ed25519 functions in the programs that link the simulator: a definition in the
// executable takes precedence over the shared library's. A signature is SHA-256(public key, message),
// so a wrong key or message still fails verification, but anybody could forge one.

#include <sodium.h>

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/signature.h"
#include "simulation/operation_costs.h"

namespace {

lemark::Signature compute_test_signature(const unsigned char* public_key, lemark::ByteView message) {
  const lemark::Digest digest = lemark::compute_sha256({{public_key, crypto_sign_PUBLICKEYBYTES}, message});
  lemark::Signature signature{};
  std::ranges::copy(digest, signature.begin());
  return signature;
}

}  // namespace

// The parameters have the names of libsodium's declarations.
int crypto_sign_seed_keypair(unsigned char* pk, unsigned char* sk, const unsigned char* seed) {
  const lemark::Digest public_key = lemark::compute_sha256({{seed, crypto_sign_SEEDBYTES}});
  std::ranges::copy(public_key, pk);
  std::ranges::copy(public_key, std::copy_n(seed, crypto_sign_SEEDBYTES, sk));
  return 0;
}

int crypto_sign_detached(unsigned char* sig, unsigned long long* siglen_p, const unsigned char* m,
                         unsigned long long mlen, const unsigned char* sk) {
  std::ranges::copy(compute_test_signature(sk + crypto_sign_SEEDBYTES, {m, mlen}), sig);
  if (siglen_p != nullptr) *siglen_p = crypto_sign_BYTES;
  return 0;
}

int crypto_sign_verify_detached(const unsigned char* sig, const unsigned char* m, unsigned long long mlen,
                                const unsigned char* pk) {
  ++lemark::simulation::signature_check_count;
  return std::ranges::equal(compute_test_signature(pk, {m, mlen}), std::span(sig, crypto_sign_BYTES)) ? 0
                                                                                                      : -1;
}

// These public keys are digests, not points of the curve.
int crypto_core_ed25519_is_valid_point(const unsigned char* /*p*/) { return 1; }
