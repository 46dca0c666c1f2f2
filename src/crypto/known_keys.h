#pragma once

#include "crypto/signature.h"

namespace lemark {

struct SignatureCheck {
  const PublicKey* public_key = nullptr;
  ByteView message;
  const Signature* signature = nullptr;
  bool is_valid = false;  // The output.
};

// Lets check_signatures build a table for `public_key` in this process, once the key is in frequent use.
// This affects only speed, and authorizes nothing. Thread-safe.
void register_known_key(const PublicKey& public_key);

// Sets is_valid of each check to what is_signature_valid returns for it. Thread-safe.
void check_signatures(std::span<SignatureCheck> checks);

}  // namespace lemark
