#pragma once

#include <optional>

#include "ledger/chunked_array.h"
#include "ledger/hash_index.h"
#include "ledger/reference_record.h"

namespace lemark {

// Reference records in memory, in insertion order. Const methods are thread-safe. A method that meets a
// corrupt record throws MemoryCorruption.
class ReferenceTable {
 public:
  explicit ReferenceTable(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  uint64_t hash_key(const RecordKey& key) const;
  void prefetch_slot(uint64_t hash) const { index_.prefetch_slot(hash); }
  // `hash` is hash_key(key). The result is null if there is no record, and valid until the next change.
  const ReferenceRecord* find_record(uint64_t hash, const RecordKey& key) const {
    const uint32_t position = find_position(hash, key);
    return position == HashIndex::no_position ? nullptr : &records_[position];
  }

  // Inserts `record`, or replaces the record with its key and returns that.
  std::optional<ReferenceRecord> store_record(uint64_t hash, const ReferenceRecord& record);
  // Requires that there is no record with its key.
  void insert_record(uint64_t hash, const ReferenceRecord& record);
  // Removes the records that were inserted last.
  void truncate_to(size_t record_count);

  const ChunkedArray<ReferenceRecord>& get_records() const { return records_; }
  void verify_records() const;
  // Checks a bounded part of the table, and with consecutive values of `step_number` all of it.
  void scrub_memory(uint64_t step_number) const;

 private:
  void verify_record(size_t position) const;
  uint32_t find_position(uint64_t hash, const RecordKey& key) const {
    return index_.find_position(hash, [&](uint32_t position) {
      verify_record(position);
      return records_[position].key == key;
    });
  }

  uint64_t hash_seed_;
  HashIndex index_;
  ChunkedArray<ReferenceRecord> records_;
  ChunkedArray<uint16_t> checksums_;
};

}  // namespace lemark
