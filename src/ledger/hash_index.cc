#include "ledger/hash_index.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace lemark {

void HashIndex::store_slot(Shard& shard, Slot slot) {
  uint32_t offset = slot.tag & shard.mask;
  while (shard.slots[offset].position != no_position) offset = (offset + 1) & shard.mask;
  shard.slots[offset] = slot;
}

void HashIndex::grow_shard(Shard& shard) {
  constexpr size_t min_slot_count = 8;
  const size_t slot_count = std::max(min_slot_count, 2 * shard.slots.size());
  HugePageVector<Slot> old_slots = std::exchange(shard.slots, HugePageVector<Slot>(slot_count));
  shard.mask = static_cast<uint32_t>(slot_count - 1);
  // Half of the slots are empty, so a branch on that would be mispredicted.
  size_t used_count = 0;
  uint32_t slot_bits = 0;
  for (const Slot slot : old_slots) {
    slot_bits ^= slot.tag ^ slot.position;
    old_slots[used_count] = slot;
    used_count += slot.position != no_position ? 1 : 0;
  }
  verify_parity(slot_bits);
  for (size_t index = 0; index < used_count; ++index) store_slot(shard, old_slots[index]);
}

void HashIndex::insert_position(uint64_t hash, uint32_t position) {
  const size_t shard_index = get_shard_index(hash);
  Shard& shard = shards_[shard_index];
  // The shards fill at the same rate. Load limits from 5/16 to 10/16 make them double at different times.
  const size_t max_entry_count =
      shard.slots.size() * (shards_.size() + shard_index) / shards_.size() * 5 / 16;
  if (++shard.entry_count > max_entry_count) grow_shard(shard);
  const uint32_t tag = hash & tag_mask;
  store_slot(shard, {__builtin_parity(tag ^ position) == 0 ? tag : tag | ~tag_mask, position});
}

void HashIndex::scrub_memory(uint64_t step_number) const {
  constexpr size_t step_slot_count = 8 * ScrubRange::max_size;
  const size_t stride =
      std::clamp<size_t>(shards_.size() * shards_.front().slots.size() / step_slot_count, 1, shards_.size());
  for (size_t index = step_number % stride; index < shards_.size(); index += stride) {
    const Shard& shard = shards_[index];
    require_intact(shard.mask + size_t{1} == std::max<size_t>(shard.slots.size(), 1), "a hash index");
    for (const Slot& slot : shard.slots) verify_parity(slot.tag ^ slot.position);
  }
}

void HashIndex::erase_position(uint64_t hash, uint32_t position) {
  Shard& shard = shards_[get_shard_index(hash)];
  uint32_t gap = hash & shard.mask;
  for (; shard.slots[gap].position != position; gap = (gap + 1) & shard.mask) {
    LEMARK_CHECK(shard.slots[gap].position != no_position, "position {} is not in the index", position);
  }
  // Backward-shift deletion: a later slot moves into the gap if its probe sequence crosses the gap.
  for (uint32_t offset = (gap + 1) & shard.mask; shard.slots[offset].position != no_position;
       offset = (offset + 1) & shard.mask) {
    if (((offset - shard.slots[offset].tag) & shard.mask) >= ((offset - gap) & shard.mask)) {
      shard.slots[gap] = shard.slots[offset];
      gap = offset;
    }
  }
  shard.slots[gap] = {};
  --shard.entry_count;
}

}  // namespace lemark
