#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/huge_pages.h"
#include "common/memory_corruption.h"
#include "ledger/hash_bucket.h"
#include "ledger/prefetch.h"

namespace lemark {

// An open-addressed index from a keyed 64-bit hash to a position in an array that the caller owns.
// The top bits of the hash select a shard, and the low bits the bucket at which linear probing starts. Shards
// grow independently, so no insert moves more than about 1/256 of the entries.
class HashIndex {
 public:
  static constexpr uint32_t no_position = HashBucket::no_position;

  // Up to `expected_entry_count`, the index grows in larger steps, and so moves fewer entries.
  explicit HashIndex(size_t expected_entry_count = 0) : expected_entry_count_(expected_entry_count) {}

  // Returns a position that was inserted with `hash` and satisfies `is_match`, or no_position.
  // `is_match` checks the element, and that the position is in range. A miss after a corrupt slot throws
  // MemoryCorruption.
  template <typename Predicate>
  uint32_t find_position(uint64_t hash, Predicate&& is_match) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    if (shard.buckets.empty()) return no_position;
    for (uint32_t offset = hash & shard.mask;; offset = (offset + 1) & shard.mask) {
      const HashBucket& bucket = shard.buckets[offset];
      for (uint32_t matches = bucket.match_tags(hash); matches != 0; matches &= matches - 1) {
        const uint32_t position = bucket.positions[std::countr_zero(matches)];
        if (position != no_position && is_match(position)) return position;
      }
      verify_parity(bucket);
      if (!bucket.is_full()) return no_position;
    }
  }
  void prefetch_slot(uint64_t hash) const { prefetch_address(get_bucket_address(hash)); }
  void prefetch_slot(uint64_t hash, PrefetchList& list) const { list.add_address(get_bucket_address(hash)); }

  void insert_position(uint64_t hash, uint32_t position) {
    const size_t shard_index = get_shard_index(hash);
    Shard& shard = shards_[shard_index];
    if (++shard.entry_count > get_max_entry_count(shard_index, shard.buckets.size())) grow_shard(shard_index);
    const uint32_t tag = hash & ~HashBucket::parity_bit;
    store_slot(shard, tag | __builtin_parity(tag ^ position) * HashBucket::parity_bit, position);
  }
  // Requires that `position` was inserted with `hash`.
  void erase_position(uint64_t hash, uint32_t position);
  // Checks some shards, and with consecutive values of `step_number` all of them.
  void scrub_memory(uint64_t step_number) const;

 private:
  static constexpr unsigned shard_bits = 8;
  static constexpr size_t shard_count = size_t{1} << shard_bits;

  struct Shard {
    HugePageVector<HashBucket> buckets;  // Empty, or a power of two in size and at most 5/8 full.
    uint32_t mask = 0;
    uint32_t entry_count = 0;
  };

  static void verify_parity(const HashBucket& bucket) {
    require_intact(bucket.has_even_parity(), "a hash index");
  }
  static size_t get_shard_index(uint64_t hash) { return hash >> (64 - shard_bits); }
  const HashBucket* get_bucket_address(uint64_t hash) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    return shard.buckets.data() + (hash & shard.mask);
  }
  static void store_slot(Shard& shard, uint32_t tag, uint32_t position) {
    uint32_t offset = tag & shard.mask;
    while (shard.buckets[offset].is_full()) offset = (offset + 1) & shard.mask;
    HashBucket& bucket = shard.buckets[offset];
    const int slot = std::countr_zero(bucket.match_empty_slots());
    bucket.tags[slot] = tag;
    bucket.positions[slot] = position;
  }
  // The shards fill at the same rate. Load limits from 5/16 to 10/16 make them grow at different times.
  static size_t get_max_entry_count(size_t shard_index, size_t bucket_count) {
    return bucket_count * HashBucket::slot_count * (shard_count + shard_index) * 5 / (16 * shard_count);
  }
  void grow_shard(size_t shard_index);

  std::array<Shard, shard_count> shards_;
  size_t expected_entry_count_;
};

}  // namespace lemark
