#pragma once

// Writes the permanent keys of an old ledger level by level, since merges would write each key about 20
// times.

#include <atomic>
#include <random>
#include <thread>

#include "common/bucket_sort.h"
#include "snapshot/key_levels.h"

namespace lemark {

inline std::vector<PermanentKey> draw_random_keys(std::mt19937_64& random, size_t key_count,
                                                  uint64_t min_high = 0, uint64_t max_high = UINT64_MAX) {
  std::uniform_int_distribution<uint64_t> distribution(min_high, max_high);
  std::vector<PermanentKey> keys(key_count);
  for (PermanentKey& key : keys) key = {distribution(random), static_cast<uint32_t>(random())};
  return keys;
}

// Returns the level, the key_count and the range of each run that `key_count` keys fill from `first_level`
// on.
inline std::vector<KeyRunDescriptor> plan_key_runs(const KeyTreeLimits& limits, uint8_t first_level,
                                                   uint64_t key_count) {
  std::vector<KeyRunDescriptor> runs;
  for (uint8_t level = first_level; key_count > 0; ++level) {
    const uint64_t level_key_count = std::min(key_count, limits[level].capacity_key_count);
    key_count -= level_key_count;
    // A merged run has half of the maximum size to all of it.
    const uint64_t run_count = level_key_count / (uint64_t{limits[level].max_run_key_count} * 3 / 4) + 1;
    // In a full level, the density falls linearly from the cursor on.
    const auto get_bound = [&](uint64_t index) {
      const long double fraction = static_cast<long double>(index) / run_count;
      return static_cast<uint64_t>((key_count > 0 ? 1 - std::sqrt(1 - fraction) : fraction) * UINT64_MAX);
    };
    for (uint64_t index = 0; index < run_count; ++index) {
      runs.push_back({.level = level,
                      .first_key = {get_bound(index), 0},
                      .last_key = {get_bound(index + 1) - 1, UINT32_MAX},
                      .key_count = static_cast<uint32_t>(level_key_count / run_count)});
    }
  }
  return runs;
}

// Returns the descriptors of about `key_count` random keys. The last level also has `known_keys`.
inline std::vector<KeyRunDescriptor> write_key_runs(const PieceStore& pieces, const KeyTreeLimits& limits,
                                                    uint8_t first_level, uint64_t key_count,
                                                    std::span<const PermanentKey> known_keys,
                                                    size_t thread_count) {
  std::vector<KeyRunDescriptor> runs = plan_key_runs(limits, first_level, key_count);
  std::atomic<size_t> next_index = 0;
  const auto write_next_runs = [&] {
    std::mt19937_64 random{std::random_device()()};
    for (size_t index = next_index++; index < runs.size(); index = next_index++) {
      KeyRunDescriptor& run = runs[index];
      auto keys = draw_random_keys(random, run.key_count, run.first_key.high, run.last_key.high);
      std::ranges::copy_if(known_keys, std::back_inserter(keys), [&](const PermanentKey& key) {
        return run.level == runs.back().level && run.first_key <= key && key <= run.last_key;
      });
      keys = sort_by_buckets(keys, std::identity(), std::mem_fn(&PermanentKey::high));
      run.first_key = keys.front();
      run.last_key = keys.back();
      run.key_count = static_cast<uint32_t>(keys.size());
      run.piece = SortedKeyRun(pieces, keys, limits[run.level].filter_block_key_count).get_piece();
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(write_next_runs);
  threads.clear();
  return runs;
}

}  // namespace lemark
