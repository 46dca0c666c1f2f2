#include <gtest/gtest.h>

#include <thread>

#include "crypto/key_table_cache.h"

namespace lemark {
namespace {

constexpr size_t admission_count = KeyTableCache::uses_per_admission;

PublicKey make_public_key(uint8_t seed) { return SigningKey({seed}).get_public_key(); }

// Returns whether the last of `use_count` uses found a table.
bool use_key(KeyTableCache& cache, uint8_t seed, size_t use_count) {
  const PublicKey public_key = make_public_key(seed);
  const SignatureCheck check{&public_key};
  std::vector<KeyTableCache::SharedTable> earlier_tables(use_count - 1);
  cache.find_tables(std::vector(use_count - 1, check), earlier_tables);
  KeyTableCache::SharedTable table;
  cache.find_tables({&check, 1}, {&table, 1});
  EXPECT_TRUE(!table || table->public_key == public_key);
  return table != nullptr;
}

TEST(KeyTableCacheTest, BuildsOnlyForRegisteredKeyInFrequentUse) {
  KeyTableCache cache(2);
  cache.register_key(make_public_key(1));
  EXPECT_FALSE(use_key(cache, 1, admission_count));
  EXPECT_TRUE(use_key(cache, 1, 1));
  cache.register_key(make_public_key(1));
  EXPECT_TRUE(use_key(cache, 1, 1));
  EXPECT_FALSE(use_key(cache, 2, 10 * admission_count));
}

TEST(KeyTableCacheTest, BuildsAtFirstUseOfLongTermKeyButEvictsNoOther) {
  KeyTableCache cache(1);
  for (const uint8_t seed : {1, 2}) cache.register_key(make_public_key(seed), KeyUsage::long_term);
  EXPECT_TRUE(use_key(cache, 1, 2));
  EXPECT_FALSE(use_key(cache, 2, 2));
}

TEST(KeyTableCacheTest, EvictsLeastUsedKeyForMuchMoreFrequentKey) {
  KeyTableCache cache(2);
  for (const uint8_t seed : {1, 2, 3}) cache.register_key(make_public_key(seed));
  EXPECT_TRUE(use_key(cache, 1, 9 * admission_count));
  EXPECT_TRUE(use_key(cache, 2, 2 * admission_count));
  EXPECT_FALSE(use_key(cache, 3, 4 * admission_count + 1));
  EXPECT_TRUE(use_key(cache, 3, admission_count));
  EXPECT_FALSE(use_key(cache, 2, 1));
  EXPECT_TRUE(use_key(cache, 1, 1));
}

TEST(KeyTableCacheTest, EvictsRetiredKey) {
  KeyTableCache cache(1);
  for (const uint8_t seed : {1, 2}) {
    cache.register_key(make_public_key(seed));
    for (int round = 0; round < 32; ++round) use_key(cache, seed, KeyTableCache::uses_per_decay / 16);
    EXPECT_TRUE(use_key(cache, seed, 1));
  }
  EXPECT_FALSE(use_key(cache, 1, 1));
}

TEST(KeyTableCacheTest, BuildsSmallTableOnlyForKeyWithoutLargeOne) {
  KeyTableCache cache(2, ed25519::TableSize::small);
  const std::array keys = {make_public_key(1), make_public_key(2)};
  for (const PublicKey& key : keys) cache.register_key(key, KeyUsage::long_term);
  const std::array<SignatureCheck, 2> checks = {{{keys.data()}, {&keys[1]}}};
  std::array<KeyTableCache::SharedTable, 2> tables = {ed25519::build_key_table(keys[0]), nullptr};
  for (int round = 0; round < 2; ++round) cache.find_tables(checks, tables);
  ASSERT_NE(tables[1], nullptr);
  EXPECT_EQ(tables[0]->size, ed25519::TableSize::large);
  EXPECT_EQ(tables[1]->size, ed25519::TableSize::small);
  EXPECT_FALSE(use_key(cache, 1, 1));
}

TEST(KnownKeysTest, ThreadsCheckKnownAndUnknownKeysWhileTablesAreBuilt) {
  const Bytes message{1}, other_message{2};
  std::vector<std::pair<PublicKey, Signature>> signers;
  for (uint8_t seed = 0; seed < 10; ++seed) {
    signers.emplace_back(make_public_key(seed), SigningKey({seed}).sign_message(message));
    if (seed % 2 == 0) register_known_key(signers.back().first);
  }
  const PublicKey small_order_key{1};
  register_known_key(small_order_key);

  const auto check_groups = [&] {
    for (size_t round = 0; round < admission_count; ++round) {
      std::vector<SignatureCheck> checks;
      for (const auto& [public_key, signature] : signers) {
        checks.push_back(
            {&public_key, (round + checks.size()) % 3 == 0 ? other_message : message, &signature});
      }
      checks.push_back({&small_order_key, message, &signers[0].second, true});
      check_signatures(checks);
      for (size_t index = 0; index < checks.size(); ++index) {
        EXPECT_EQ(checks[index].is_valid, index < signers.size() && (round + index) % 3 != 0);
      }
    }
  };
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) thread = std::jthread(check_groups);
}

}  // namespace
}  // namespace lemark
