#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/memory_corruption.h"
#include "ledger/prefetch.h"

namespace lemark {

// An open-addressed index from a keyed 64-bit hash to a position in an array that the caller owns.
// The top bits of the hash select a shard. Shards double independently, so no insert moves more
// than about 1/256 of the entries. Each slot has a parity bit, and a probe of a corrupt one throws
// MemoryCorruption.
class HashIndex {
 public:
  static constexpr uint32_t no_position = UINT32_MAX;

  // Returns a position that was inserted with `hash` and satisfies `is_match`, or no_position.
  template <typename Predicate>
  uint32_t find_position(uint64_t hash, Predicate&& is_match) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    if (shard.slots.empty()) return no_position;
    const uint32_t tag = hash & tag_mask;
    for (uint32_t offset = tag & shard.mask;; offset = (offset + 1) & shard.mask) {
      const Slot& slot = shard.slots[offset];
      slot.verify_parity();
      if (slot.position == no_position || ((slot.tag & tag_mask) == tag && is_match(slot.position)))
        return slot.position;
    }
  }
  void prefetch_slot(uint64_t hash) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    prefetch_address(shard.slots.data() + (hash & shard.mask));
  }

  void insert_position(uint64_t hash, uint32_t position);
  // Requires that `position` was inserted with `hash`.
  void erase_position(uint64_t hash, uint32_t position);
  // Checks some shards, and with consecutive values of `step_number` all of them.
  void scrub_memory(uint64_t step_number) const;

 private:
  static constexpr uint32_t tag_mask = UINT32_MAX >> 1;
  static constexpr unsigned shard_bits = 8;

  struct Slot {
    void verify_parity() const { require_intact(__builtin_parity(tag ^ position) == 0, "a hash index"); }

    uint32_t tag = 0;  // The parity bit, and the low 31 bits of the hash.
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
