#pragma once

// A run is an immutable sorted list of reference records, in two pieces:
//   records  the 40-byte records, sorted by key
//   filter   u32 start of each bucket and the end of the last, u16 fingerprint of each record, and
//            SHA-256 of each block of 128 records
// Only the filter is in memory: 2.5 bytes per record. It locates a record exactly, so a lookup reads one
// block, and an absent key causes a read once in 4,096 probes.

#include <atomic>
#include <mutex>
#include <optional>

#include "ledger/reference_record.h"
#include "snapshot/filter_array.h"
#include "snapshot/piece_store.h"

namespace lemark {

// Each level of the run tree splits the key space by this many bits.
constexpr unsigned run_level_bits = 3;

// The keys whose first run_level_bits * level bits equal `prefix`.
struct KeyRange {
  uint8_t level = 0;
  uint32_t prefix = 0;

  static KeyRange locate_key(const RecordKey& key, uint8_t level) {
    return {level, level == 0 ? 0 : static_cast<uint32_t>(key.high >> (64 - run_level_bits * level))};
  }
  auto operator<=>(const KeyRange&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.level, self.prefix); }
};

struct RunDescriptor {
  KeyRange range;
  Timestamp max_created_at = 0;
  PieceId records;
  PieceId filter;

  static auto tie_fields(auto& self) {
    return std::tie(self.range, self.max_created_at, self.records, self.filter);
  }
};

// Thread-safe. Every record that it returns, and every absence, is checked against descriptor.filter.
// A method that finds a piece corrupt or absent marks it damaged, and throws Error(corrupt_data).
class ReferenceRun {
 public:
  // Reads nothing.
  ReferenceRun(const PieceStore& pieces, const RunDescriptor& descriptor);
  // Writes both pieces. `records` is not empty, and has distinct, sorted keys within `range`.
  ReferenceRun(const PieceStore& pieces, KeyRange range, std::span<const ReferenceRecord> records);

  const RunDescriptor& get_descriptor() const { return descriptor_; }
  size_t get_record_count() const { return descriptor_.records.size / sizeof(ReferenceRecord); }

  // Reads and verifies the filter, unless it is in memory. The three methods below require it.
  void load_filter() const {
    if (!is_loaded_.load(std::memory_order_acquire)) read_filter();
  }
  // The two cache misses of find_record, to be started in this order.
  void prefetch_bucket(const RecordKey& key) const;
  void prefetch_fingerprints(const RecordKey& key) const;
  // `key` is within the run's range.
  std::optional<ReferenceRecord> find_record(const RecordKey& key) const;

  // Appends the records of `child_range`, which is one level below the run's range, to `output`.
  void read_child_records(KeyRange child_range, std::vector<ReferenceRecord>& output) const;

 private:
  size_t get_bucket(const RecordKey& key) const;
  void allocate_filter() const;
  void read_filter() const;
  // Reads a range of a piece, whose content `is_authentic` checks.
  Bytes read_verified_range(const PieceId& id, uint64_t offset, size_t size, const auto& is_authentic) const;
  // Appends the verified records [begin, end) to `output`.
  void read_records(size_t begin, size_t end, std::vector<ReferenceRecord>& output) const;

  PieceStore pieces_;
  RunDescriptor descriptor_;
  mutable std::mutex load_mutex_;
  mutable std::atomic<bool> is_loaded_ = false;  // Once it is set, the members below never change.
  mutable FilterArray<uint32_t> bucket_starts_;
  mutable FilterArray<uint16_t> fingerprints_;
  mutable std::vector<Digest> block_digests_;
};

}  // namespace lemark
