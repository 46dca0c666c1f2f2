#pragma once

// A run is an immutable list of reference records, in two pieces: the 40-byte records, sorted by key, and
// their RunFilter. The filter locates a record exactly, so a lookup reads one block.

#include <atomic>
#include <mutex>
#include <optional>

#include "snapshot/piece_store.h"
#include "snapshot/run_filter.h"

namespace lemark {

// The keys whose first run_level_bits * level bits equal `prefix`.
struct KeyRange {
  uint8_t level = 0;
  uint32_t prefix = 0;

  static KeyRange locate_key(const RecordKey& key, uint8_t level) {
    return {level, level == 0 ? 0 : static_cast<uint32_t>(key.high >> (64 - run_level_bits * level))};
  }
  KeyRange get_child(uint32_t child) const {
    return {static_cast<uint8_t>(level + 1), prefix * run_child_count + child};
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

  // Reads and verifies the filter, unless it is in memory.
  const RunFilter& load_filter() const {
    if (!is_loaded_.load(std::memory_order_acquire)) read_filter();
    return filter_;
  }
  // Throws MemoryCorruption if the filter is in memory and corrupt.
  void scrub_memory() const {
    if (is_loaded_) filter_.verify_checksums();
  }
  // `slot` is load_filter().locate_slot(key).
  std::optional<ReferenceRecord> find_record(const RecordKey& key, PositionRange slot) const;
  // Appends the records at `positions` to `output`.
  void read_records(PositionRange positions, std::vector<ReferenceRecord>& output) const;

 private:
  void read_filter() const;
  // Reads a range of a piece, whose content `is_authentic` checks.
  Bytes read_verified_range(const PieceId& id, uint64_t offset, size_t size, const auto& is_authentic) const;

  PieceStore pieces_;
  RunDescriptor descriptor_;
  mutable std::mutex load_mutex_;
  mutable std::atomic<bool> is_loaded_ = false;  // Once it is set, filter_ never changes.
  mutable RunFilter filter_;
};

}  // namespace lemark
