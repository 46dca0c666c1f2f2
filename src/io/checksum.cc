#include "io/checksum.h"

#include <xxhash.h>

namespace lemark {

uint64_t compute_checksum(ByteView data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace lemark
