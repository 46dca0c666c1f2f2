#pragma once

#include <optional>
#include <utility>

#include "common/codec.h"
#include "ledger/chunked_array.h"
#include "ledger/hash_index.h"
#include "ledger/reference_record.h"

namespace lemark {

// Two folded multiplications, since a payment hashes about 20 keys. Members influence a key only through
// SHA-256 or within a small range, and do not know `seed`.
inline uint64_t hash_record_key(const RecordKey& key, uint64_t seed) {
  const auto fold_product = [](uint64_t value, uint64_t factor) {
    const __uint128_t product = __uint128_t{value} * factor;
    return static_cast<uint64_t>(product ^ product >> 64);
  };
  return fold_product(fold_product(key.high ^ seed, 0x9e37'79b9'7f4a'7c15) ^ key.low, 0xd6e8'feb8'6659'fd93);
}
inline uint64_t hash_record_key(uint64_t key, uint64_t seed) {
  return hash_record_key(RecordKey{key, 0}, seed);
}

// The XOR of the 16-bit words of `record`. A wider checksum would cost more in page faults than in
// arithmetic.
template <typename Record>
uint16_t compute_record_checksum(const Record& record) {
  static_assert(std::has_unique_object_representations_v<Record>);
  return fold_word(xor_words(record));
}

// Records in memory, indexed by their field `key`, and in insertion order unless one was erased. Const
// methods are thread-safe. A method that meets a corrupt record throws MemoryCorruption.
template <typename Record>
class RecordTable {
 public:
  using Key = decltype(Record::key);

  // `expected_record_count` only saves time.
  explicit RecordTable(uint64_t hash_seed, size_t expected_record_count = 0)
      : hash_seed_(hash_seed), index_(expected_record_count) {}

  uint64_t hash_key(const Key& key) const { return hash_record_key(key, hash_seed_); }
  void prefetch_slot(uint64_t hash) const { index_.prefetch_slot(hash); }
  void prefetch_slot(uint64_t hash, PrefetchList& list) const { index_.prefetch_slot(hash, list); }
  // The remaining cache misses of find_record, once those of prefetch_slot have ended.
  void prefetch_record(uint64_t hash, PrefetchList& list) const {
    const uint32_t position = index_.find_position(hash, [](uint32_t) { return true; });
    if (position >= records_.size()) return;
    list.add_object(records_[position]);
    list.add_address(&checksums_[position]);
  }
  // It reads both sizes, so that one corrupt size cannot hide the records.
  bool is_empty() const { return records_.size() == 0 && checksums_.size() == 0; }
  // `hash` is hash_key(key). The result is null if there is no record, and valid until the next change.
  const Record* find_record(uint64_t hash, const Key& key) const {
    const uint32_t position = find_position(hash, key);
    return position == HashIndex::no_position ? nullptr : &records_[position];
  }

  // Inserts `record`, or replaces the record with its key and returns that.
  std::optional<Record> store_record(uint64_t hash, const Record& record) {
    const uint32_t position = find_position(hash, record.key);
    if (position != HashIndex::no_position) {
      checksums_[position] = compute_record_checksum(record);
      return std::exchange(records_[position], record);
    }
    insert_record(hash, record);
    return std::nullopt;
  }
  // Requires that there is no record with its key.
  void insert_record(uint64_t hash, const Record& record) {
    index_.insert_position(hash, static_cast<uint32_t>(records_.size()));
    records_.append_element(record);
    checksums_.append_element(compute_record_checksum(record));
  }
  // If there is a record with `key`, removes it. The last record takes its position.
  void erase_record(uint64_t hash, const Key& key) {
    const uint32_t position = find_position(hash, key);
    if (position == HashIndex::no_position) return;
    const Record last = get_verified_record(records_.size() - 1);
    truncate_to(records_.size() - 1);
    if (position == records_.size()) return;
    index_.erase_position(hash, position);
    index_.insert_position(hash_key(last.key), position);
    records_[position] = last;
    checksums_[position] = compute_record_checksum(last);
  }
  // Removes the records at the last positions.
  void truncate_to(size_t record_count) {
    while (records_.size() > record_count) {
      const auto position = static_cast<uint32_t>(records_.size() - 1);
      verify_record(position);
      index_.erase_position(hash_key(records_[position].key), position);
      records_.remove_last_element();
      checksums_.remove_last_element();
    }
  }

  const ChunkedArray<Record>& get_records() const { return records_; }
  const Record& get_verified_record(size_t position) const {
    verify_record(position);
    return records_[position];
  }
  // Returns `prefix`, followed by the bytes of each record.
  Bytes encode_records(Bytes prefix = {}) const {
    Bytes encoded = std::move(prefix);
    const size_t offset = encoded.size();
    encoded.resize(offset + records_.size() * sizeof(Record));
    for (size_t position = 0; position < records_.size(); ++position)
      std::memcpy(&encoded[offset + position * sizeof(Record)], &get_verified_record(position),
                  sizeof(Record));
    return encoded;
  }
  void verify_records() const {
    for (size_t position = 0; position < records_.size(); ++position) verify_record(position);
  }
  // Checks a bounded part of the table, and with consecutive values of `step_number` all of it.
  void scrub_memory(uint64_t step_number) const {
    const ScrubRange range(step_number, records_.size());
    for (size_t position = range.begin; position < range.end; ++position) verify_record(position);
    index_.scrub_memory(step_number);
  }

 private:
  void verify_record(size_t position) const {
    require_intact(
        position < records_.size() && checksums_[position] == compute_record_checksum(records_[position]),
        std::is_same_v<Record, ReferenceRecord> ? "a reference record" : "a record of the ledger's state");
  }
  uint32_t find_position(uint64_t hash, const Key& key) const {
    return index_.find_position(hash, [&](uint32_t position) {
      verify_record(position);
      return records_[position].key == key;
    });
  }

  uint64_t hash_seed_;
  HashIndex index_;
  ChunkedArray<Record> records_;
  ChunkedArray<uint16_t> checksums_;
};

// Calls `store_record` with the hash and the value of each record of `encoded`, which is a result of
// encode_records. `table` is where they go. Throws Error(invalid_argument) if the last one is truncated.
template <typename Record>
void decode_records(const RecordTable<Record>& table, ByteView encoded, const auto& store_record) {
  std::array<std::pair<uint64_t, Record>, 32> group;  // Their cache misses overlap.
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    size_t count = 0;
    for (; count < group.size() && !reader.get_remaining().empty(); ++count) {
      auto& [hash, record] = group[count];
      std::memcpy(&record, reader.read_raw(sizeof record).data(), sizeof record);
      hash = table.hash_key(record.key);
      table.prefetch_slot(hash);
    }
    for (const auto& [hash, record] : std::span(group).first(count)) store_record(hash, record);
  }
}

}  // namespace lemark
