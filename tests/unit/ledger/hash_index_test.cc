#include "ledger/hash_index.h"

#include <gtest/gtest.h>

#include <random>

namespace lemark {
namespace {

// Inserts and erases at random, with hashes that have only the bits of `hash_mask`.
void compare_index_with_list(size_t expected_entry_count, uint64_t hash_mask, uint32_t position_count) {
  std::mt19937_64 random(position_count);
  std::vector<uint64_t> hashes(position_count);
  for (uint64_t& hash : hashes) hash = random() & hash_mask;
  std::vector<bool> is_inserted(position_count);
  HashIndex index(expected_entry_count);
  for (uint64_t round = 0; round < 40; ++round) {
    for (uint32_t count = 0; count < position_count / 8; ++count) {
      const auto position = static_cast<uint32_t>(random() % position_count);
      if (is_inserted[position]) {
        index.erase_position(hashes[position], position);
      } else {
        index.insert_position(hashes[position], position);
      }
      is_inserted[position].flip();
    }
    for (uint32_t position = 0; position < position_count; ++position) {
      ASSERT_EQ(index.find_position(hashes[position], [&](uint32_t found) { return found == position; }),
                is_inserted[position] ? position : HashIndex::no_position);
    }
    index.scrub_memory(round);
  }
}

TEST(HashIndexTest, FindsExactlyTheInsertedPositionsWithAnyExpectedCount) {
  for (const size_t expected_entry_count : {0, 100, 20'000, 10'000'000})
    compare_index_with_list(expected_entry_count, UINT64_MAX, 40'000);
}

TEST(HashIndexTest, ProbesAndErasesAcrossFullBuckets) {
  for (const uint64_t hash_mask : {0x0, 0x3, 0x1f, 0xfff}) compare_index_with_list(0, hash_mask, 400);
}

TEST(HashIndexTest, EveryBitOfABucketChangesItsParity) {
  const HashBucket empty_bucket;
  EXPECT_TRUE(empty_bucket.has_even_parity());
  for (size_t bit = 0; bit < 8 * sizeof(HashBucket); ++bit) {
    auto bytes = std::bit_cast<std::array<uint8_t, sizeof(HashBucket)>>(empty_bucket);
    bytes[bit / 8] ^= 1U << bit % 8;
    EXPECT_FALSE(std::bit_cast<HashBucket>(bytes).has_even_parity()) << bit;
  }
}

}  // namespace
}  // namespace lemark
