#include "ledger/reference_table.h"

#include <xxhash.h>

#include <utility>

namespace lemark {

uint64_t ReferenceTable::hash_key(const RecordKey& key) const {
  return XXH3_64bits_withSeed(&key, sizeof key, hash_seed_);
}

std::optional<ReferenceRecord> ReferenceTable::store_record(uint64_t hash, const ReferenceRecord& record) {
  const uint32_t position = find_position(hash, record.key);
  if (position != HashIndex::no_position) return std::exchange(records_[position], record);
  index_.insert_position(hash, static_cast<uint32_t>(records_.size()));
  records_.append_element(record);
  return std::nullopt;
}

void ReferenceTable::truncate_to(size_t record_count) {
  while (records_.size() > record_count) {
    const auto position = static_cast<uint32_t>(records_.size() - 1);
    index_.erase_position(hash_key(records_[position].key), position);
    records_.remove_last_element();
  }
}

}  // namespace lemark
