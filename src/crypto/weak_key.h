#pragma once

#include "crypto/signature.h"

namespace lemark {

// False exactly for the canonical encoding of a point of prime order, which every generated key is.
bool is_key_weak(const PublicKey& public_key);

}  // namespace lemark
