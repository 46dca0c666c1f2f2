#include "ledger/record_table.h"

#include <xxhash.h>

namespace lemark {

uint64_t hash_record_key(const RecordKey& key, uint64_t seed) {
  return XXH3_64bits_withSeed(&key, sizeof key, seed);
}

uint64_t hash_record_key(uint64_t key, uint64_t seed) { return XXH3_64bits_withSeed(&key, sizeof key, seed); }

}  // namespace lemark
