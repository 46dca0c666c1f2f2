#pragma once

// Ed25519 signing (RFC 8032, section 5.1.6) that adds the multiples of the base point in vector lanes. Its
// signatures equal libsodium's, in less than half the time (journal/request-cost.md). No branch and no
// address depends on the seed or the nonce.

#include "crypto/ed25519_verifier.h"

namespace lemark::ed25519 {

// `public_key` must be that of `seed`, or two signatures of one message reveal the key. Thread-safe.
Signature sign_with_table(std::span<const uint8_t, sizeof(KeySeed)> seed, const PublicKey& public_key,
                          ByteView message, Backend backend = detect_backend());

}  // namespace lemark::ed25519
