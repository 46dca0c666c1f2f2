#include "ledger/reference_table.h"

#include <xxhash.h>

#include <utility>

namespace lemark {
namespace {

// The XOR of the record's 16-bit words. A wider checksum would cost more in page faults than in arithmetic.
uint16_t compute_record_checksum(const ReferenceRecord& record) {
  return fold_word(record.key.high ^ record.key.low ^ record.content_tag ^ record.index ^ record.created_at);
}

}  // namespace

uint64_t ReferenceTable::hash_key(const RecordKey& key) const {
  return XXH3_64bits_withSeed(&key, sizeof key, hash_seed_);
}

std::optional<ReferenceRecord> ReferenceTable::store_record(uint64_t hash, const ReferenceRecord& record) {
  const uint32_t position = find_position(hash, record.key);
  if (position != HashIndex::no_position) {
    checksums_[position] = compute_record_checksum(record);
    return std::exchange(records_[position], record);
  }
  insert_record(hash, record);
  return std::nullopt;
}

void ReferenceTable::insert_record(uint64_t hash, const ReferenceRecord& record) {
  index_.insert_position(hash, static_cast<uint32_t>(records_.size()));
  records_.append_element(record);
  checksums_.append_element(compute_record_checksum(record));
}

void ReferenceTable::truncate_to(size_t record_count) {
  while (records_.size() > record_count) {
    const auto position = static_cast<uint32_t>(records_.size() - 1);
    verify_record(position);
    index_.erase_position(hash_key(records_[position].key), position);
    records_.remove_last_element();
    checksums_.remove_last_element();
  }
}

void ReferenceTable::verify_record(size_t position) const {
  require_intact(
      position < records_.size() && checksums_[position] == compute_record_checksum(records_[position]),
      "a reference record");
}

void ReferenceTable::verify_records() const {
  for (size_t position = 0; position < records_.size(); ++position) verify_record(position);
}

void ReferenceTable::scrub_memory(uint64_t step_number) const {
  const ScrubRange range(step_number, records_.size());
  for (size_t position = range.begin; position < range.end; ++position) verify_record(position);
  index_.scrub_memory(step_number);
}

}  // namespace lemark
