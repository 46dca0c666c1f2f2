#pragma once

// The part of a run that stays in memory, 2.3 bytes per record. It is stored as:
//   for each bucket, of 64 records on average: u32 position of its first record, and the 4-bit record
//     counts of its 16 slots; then one such entry for the end
//   u16 fingerprint of each record
//   SHA-256 of each block of the records
// A key is compared with the fingerprints of one slot, so an absent key matches once in 16,000 probes.

#include "ledger/prefetch.h"
#include "ledger/reference_record.h"
#include "snapshot/filter_array.h"

namespace lemark {

// Each level of the run tree splits the key space by this many bits.
constexpr unsigned run_level_bits = 3;
constexpr uint32_t run_child_count = 1U << run_level_bits;

struct PositionRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The keys of one filter share their first run_level_bits * level bits.
class RunFilter {
 public:
  RunFilter() = default;
  // `records` is sorted by key.
  RunFilter(uint8_t level, std::span<const ReferenceRecord> records, std::vector<Digest> block_digests);
  // `encoded` is a result of encode_filter.
  RunFilter(uint8_t level, size_t record_count, ByteView encoded);
  Bytes encode_filter() const;

  // A probe calls these four in order. The prefetches let the cache misses of many probes overlap.
  void prefetch_bucket(const RecordKey& key) const {
    prefetch_address(&buckets_[get_slot(key) / slots_per_bucket]);
  }
  PositionRange locate_slot(const RecordKey& key) const;
  void prefetch_fingerprints(PositionRange slot) const {
    if (slot.begin < slot.end) prefetch_address(&fingerprints_[slot.begin]);
  }
  bool matches_key(uint32_t position, const RecordKey& key) const {
    return fingerprints_[position] == get_fingerprint(key);
  }

  // The records whose next run_level_bits key bits equal `child`.
  PositionRange locate_child(uint32_t child) const;
  std::span<const Digest> get_block_digests() const { return block_digests_; }

  // These throw MemoryCorruption. verify_bucket_of covers everything that a probe of `key` reads.
  void verify_bucket_of(const RecordKey& key) const { verify_bucket(get_slot(key) / slots_per_bucket); }
  void verify_block_digests() const;
  void verify_checksums() const;

 private:
  struct __attribute__((packed, aligned(4))) Bucket {
    uint32_t first_position;
    uint64_t slot_counts;  // Slot 0 is in the lowest bits.
  };
  static constexpr unsigned slots_per_bucket = 16;

  RunFilter(uint8_t level, size_t record_count);
  void compute_checksums();
  uint16_t compute_bucket_checksum(size_t index) const;
  uint64_t compute_header_checksum() const;
  uint64_t compute_array_checksum() const;
  void verify_bucket(size_t index) const;
  static uint16_t get_fingerprint(const RecordKey& key) { return static_cast<uint16_t>(key.low); }
  uint64_t get_slot(const RecordKey& key) const {
    return (key.high << prefix_bits_ >> 32) * slot_count_ >> 32;
  }

  unsigned prefix_bits_ = 0;
  uint64_t slot_count_ = 0;
  FilterArray<Bucket> buckets_;
  FilterArray<uint16_t> fingerprints_;
  std::vector<Digest> block_digests_;
  // These are not stored.
  std::vector<uint16_t> bucket_checksums_;
  uint64_t header_checksum_ = 0;
  uint64_t array_checksum_ = 0;
};

}  // namespace lemark
