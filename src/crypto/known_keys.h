#pragma once

#include "crypto/signature.h"

namespace lemark {

struct SignatureCheck {
  const PublicKey* public_key = nullptr;
  ByteView message;
  const Signature* signature = nullptr;
  bool is_valid = false;  // The output.
};

// A key in long-term use is considered for a table at its first use, so that a first burst finds one.
enum class KeyUsage : uint8_t { unknown, long_term };

// Lets check_signatures build a table for `public_key` in this process, once the key is in frequent use.
// This affects only speed, and authorizes nothing. Thread-safe.
void register_known_key(const PublicKey& public_key, KeyUsage usage = KeyUsage::unknown);

// Sets is_valid of each check to what is_signature_valid returns for it. Thread-safe.
void check_signatures(std::span<SignatureCheck> checks);

}  // namespace lemark
