#include "ledger/hash_index.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/error.h"

namespace lemark {

[[gnu::noinline]] void HashIndex::grow_shard(size_t shard_index) {
  constexpr size_t max_growth_factor = 8;
  Shard& shard = shards_[shard_index];
  const size_t min_bucket_count = std::max<size_t>(1, 2 * shard.buckets.size());
  size_t bucket_count = min_bucket_count;
  while (get_max_entry_count(shard_index, bucket_count) < expected_entry_count_ / shards_.size())
    bucket_count *= 2;
  while (bucket_count / max_growth_factor >= min_bucket_count) bucket_count /= max_growth_factor;

  const auto old_buckets = std::exchange(shard.buckets, HugePageVector<HashBucket>(bucket_count));
  shard.mask = static_cast<uint32_t>(bucket_count - 1);
  for (const HashBucket& bucket : old_buckets) {
    verify_parity(bucket);
    for (size_t slot = 0; slot < HashBucket::slot_count && bucket.positions[slot] != no_position; ++slot) {
      store_slot(shard, bucket.tags[slot], bucket.positions[slot]);
    }
  }
}

void HashIndex::scrub_memory(uint64_t step_number) const {
  constexpr size_t step_bucket_count = ScrubRange::max_size;
  const size_t stride = std::clamp<size_t>(
      shards_.size() * shards_.front().buckets.size() / step_bucket_count, 1, shards_.size());
  for (size_t index = step_number % stride; index < shards_.size(); index += stride) {
    const Shard& shard = shards_[index];
    require_intact(shard.mask + size_t{1} == std::max<size_t>(shard.buckets.size(), 1), "a hash index");
    for (const HashBucket& bucket : shard.buckets) verify_parity(bucket);
  }
}

void HashIndex::erase_position(uint64_t hash, uint32_t position) {
  constexpr uint32_t slot_count = HashBucket::slot_count;
  Shard& shard = shards_[get_shard_index(hash)];
  // These offsets count slots. A probe sequence starts at the first slot of a bucket.
  const uint32_t mask = (shard.mask + 1) * slot_count - 1;
  const auto get_slot = [&](uint32_t offset) {
    HashBucket& bucket = shard.buckets[offset / slot_count];
    return std::tie(bucket.tags[offset % slot_count], bucket.positions[offset % slot_count]);
  };
  const auto get_position = [&](uint32_t offset) { return std::get<1>(get_slot(offset)); };
  uint32_t gap = hash * slot_count & mask;
  for (; get_position(gap) != position; gap = (gap + 1) & mask)
    LEMARK_CHECK(get_position(gap) != no_position, "position {} is not in the index", position);
  // Backward-shift deletion: a later slot moves into the gap if its probe sequence crosses the gap.
  for (uint32_t offset = (gap + 1) & mask; get_position(offset) != no_position;
       offset = (offset + 1) & mask) {
    const uint32_t start = std::get<0>(get_slot(offset)) * slot_count;
    if (((offset - start) & mask) >= ((offset - gap) & mask)) {
      get_slot(gap) = get_slot(offset);
      gap = offset;
    }
  }
  get_slot(gap) = std::tuple(0, no_position);
  --shard.entry_count;
}

}  // namespace lemark
