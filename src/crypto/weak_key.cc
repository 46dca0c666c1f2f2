#include "crypto/weak_key.h"

#include <sodium.h>

namespace lemark {

bool is_key_weak(const PublicKey& public_key) {
  return crypto_core_ed25519_is_valid_point(public_key.data()) == 0;
}

}  // namespace lemark
