#include "crypto/short_hash.h"

#include <sodium.h>

namespace lemark {

static_assert(sizeof(ShortHashKey) == crypto_shorthash_KEYBYTES &&
              sizeof(uint64_t) == crypto_shorthash_BYTES);

uint64_t compute_short_hash(const ShortHashKey& key, ByteView message) {
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), message.data(), message.size(), key.data());
  return hash;
}

}  // namespace lemark
