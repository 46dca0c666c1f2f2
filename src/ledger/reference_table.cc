#include "ledger/reference_table.h"

#include <xxhash.h>

#include <utility>

namespace lemark {
namespace {

uint64_t compute_record_checksum(uint64_t key_hash, const ReferenceRecord& record) {
  return key_hash + sum_words(record.content_tag, record.index, record.created_at);
}

}  // namespace

uint64_t ReferenceTable::hash_key(const RecordKey& key) const {
  return XXH3_64bits_withSeed(&key, sizeof key, hash_seed_);
}

std::optional<ReferenceRecord> ReferenceTable::store_record(uint64_t hash, const ReferenceRecord& record) {
  const uint32_t position = find_position(hash, record.key);
  const uint64_t checksum = compute_record_checksum(hash, record);
  if (position != HashIndex::no_position) {
    checksums_[position] = checksum;
    return std::exchange(records_[position], record);
  }
  index_.insert_position(hash, static_cast<uint32_t>(records_.size()));
  records_.append_element(record);
  checksums_.append_element(checksum);
  return std::nullopt;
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
  require_intact(position < records_.size() &&
                     checksums_[position] ==
                         compute_record_checksum(hash_key(records_[position].key), records_[position]),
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
