#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/huge_pages.h"
#include "common/memory_corruption.h"
#include "ledger/prefetch.h"

namespace lemark {

// An open-addressed index from a keyed 64-bit hash to a position in an array that the caller owns.
// The top bits of the hash select a shard. Shards double independently, so no insert moves more
// than about 1/256 of the entries. Each slot has a parity bit.
class HashIndex {
 public:
  static constexpr uint32_t no_position = UINT32_MAX;

  // Returns a position that was inserted with `hash` and satisfies `is_match`, or no_position.
  // `is_match` checks the element, and that the position is in range. A miss after a corrupt slot throws
  // MemoryCorruption.
  template <typename Predicate>
  uint32_t find_position(uint64_t hash, Predicate&& is_match) const {
    const Shard& shard = shards_[get_shard_index(hash)];
    if (shard.slots.empty()) return no_position;
    const uint32_t tag = hash & tag_mask;
    uint32_t probed_bits = 0;
    for (uint32_t offset = tag & shard.mask;; offset = (offset + 1) & shard.mask) {
      const Slot slot = shard.slots[offset];
      probed_bits ^= slot.tag ^ slot.position;
      if (slot.position == no_position) break;
      if ((slot.tag & tag_mask) == tag && is_match(slot.position)) return slot.position;
    }
    verify_parity(probed_bits);
    return no_position;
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
    uint32_t tag = 0;  // The parity bit, and the low 31 bits of the hash.
    uint32_t position = no_position;
  };
  struct Shard {
    HugePageVector<Slot> slots;  // Empty, or a power of two in size and at most 5/8 full.
    uint32_t mask = 0;
    uint32_t entry_count = 0;
  };

  // `slot_bits` is the XOR of both fields of some slots.
  static void verify_parity(uint32_t slot_bits) {
    require_intact(__builtin_parity(slot_bits) == 0, "a hash index");
  }
  static size_t get_shard_index(uint64_t hash) { return hash >> (64 - shard_bits); }
  static void store_slot(Shard& shard, Slot slot);
  static void grow_shard(Shard& shard);

  std::array<Shard, size_t{1} << shard_bits> shards_;
};

}  // namespace lemark
