#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "ledger/prefetch.h"

namespace lemark {

// An open-addressed index from a keyed 64-bit hash to a position in an array that the caller owns.
// The top bits of the hash select a shard. Shards double independently, so no insert moves more
// than about 1/256 of the entries.
class HashIndex {
 public:
  static constexpr uint32_t no_position = UINT32_MAX;

  // Returns a position that was inserted with `hash` and satisfies `is_match`, or no_position.
  template <typename Predicate>
  uint32_t find_position(uint64_t hash, Predicate&& is_match) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    if (shard.slots.empty()) return no_position;
    const auto tag = static_cast<uint32_t>(hash);
    for (uint32_t offset = tag & shard.mask;; offset = (offset + 1) & shard.mask) {
      const Slot& slot = shard.slots[offset];
      if (slot.position == no_position || (slot.tag == tag && is_match(slot.position))) return slot.position;
    }
  }
  void prefetch_slot(uint64_t hash) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    prefetch_address(shard.slots.data() + (hash & shard.mask));
  }

  void insert_position(uint64_t hash, uint32_t position);
  // Requires that `position` was inserted with `hash`.
  void erase_position(uint64_t hash, uint32_t position);

 private:
  static constexpr unsigned shard_bits = 8;

  struct Slot {
    uint32_t tag = 0;  // The low half of the hash.
    uint32_t position = no_position;
  };
  struct Shard {
    std::vector<Slot> slots;  // Empty, or a power of two in size and at most half full.
    uint32_t mask = 0;
    uint32_t entry_count = 0;
  };

  static size_t get_shard_index(uint64_t hash) { return hash >> (64 - shard_bits); }
  static void store_slot(Shard& shard, Slot slot);
  static void grow_shard(Shard& shard);

  std::array<Shard, size_t{1} << shard_bits> shards_;
};

}  // namespace lemark
