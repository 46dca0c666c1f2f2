#include "crypto/known_keys.h"

namespace lemark {

void register_known_key(const PublicKey& /*public_key*/) {}

void check_signatures(std::span<SignatureCheck> checks) {
  for (SignatureCheck& check : checks) {
    check.is_valid = is_signature_valid(*check.public_key, check.message, *check.signature);
  }
}

}  // namespace lemark
