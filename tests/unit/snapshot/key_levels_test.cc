#include <gtest/gtest.h>

#include <random>

#include "common/text.h"
#include "snapshot/key_directory.h"
#include "snapshot/key_page.h"
#include "testing/error_matchers.h"
#include "testing/simulated_file_system.h"

namespace lemark {
namespace {

constexpr KeyTreeLimits small_key_limits = {{{64, 64, 16},
                                             {128, 64, 16},
                                             {256, 64, 24},
                                             {512, 64, 32},
                                             {1024, 64, 44},
                                             {2048, 32, 0},
                                             {4096, 32, 0},
                                             {UINT64_MAX, 32, 0}}};

class KeyLevelsTest : public testing::Test {
 protected:
  KeyLevelsTest() { file_system_.create_directories("/pieces"); }

  // `low` is even, so each key has an absent neighbour.
  std::vector<PermanentKey> draw_keys(size_t key_count, unsigned zero_bit_count = 0) {
    std::vector<PermanentKey> keys(key_count);
    for (PermanentKey& key : keys) key = {random_() >> zero_bit_count, static_cast<uint32_t>(2 * random_())};
    return keys;
  }

  void add_keys(const KeyLists& keys, const KeyTreeLimits& limits = small_key_limits) {
    for (const KeySet set : all_key_sets) expected_keys_[set].insert(keys[set].begin(), keys[set].end());
    tree_.add_keys(pieces_, keys, limits);
  }

  void expect_stored_keys(const KeyLevels& tree) const {
    std::vector<PermanentKey> queries;
    for (const KeySet set : all_key_sets) {
      for (const PermanentKey& key : expected_keys_[set])
        queries.insert(queries.end(), {{key.high, key.low + 1}, key});
    }
    for (const KeySet set : all_key_sets)
      EXPECT_TRUE(std::ranges::equal(tree.find_keys(set, queries), expected_keys_[set]));
  }

  KeyLevels reopen_tree() const { return {pieces_, tree_.list_descriptors(), tree_.get_cursors()}; }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): the test is reproducible.
  SimulatedFileSystem file_system_{1};
  PieceStore pieces_{file_system_, "/pieces"};
  KeyLevels tree_;
  PerKeySet<std::set<PermanentKey>> expected_keys_;
};

TEST(KeyPageTest, HoldsTheSmallestAndLargestDifferences) {
  std::vector<PermanentKey> keys;
  for (uint32_t low = 0; low < 70'000; ++low) keys.push_back({0, low});
  keys.push_back({UINT64_MAX, UINT32_MAX});
  for (const std::span<const PermanentKey> expected : {std::span(keys), std::span(keys).last(9)}) {
    std::vector<PermanentKey> decoded;
    while (decoded.size() < expected.size()) {
      Bytes page;
      append_key_page(expected.subspan(decoded.size()), page);
      decode_key_page(page, decoded);
      EXPECT_TRUE(has_key_in_page(page, decoded.back()));
      EXPECT_FALSE(has_key_in_page(page, {1, 0}));
    }
    EXPECT_TRUE(std::ranges::equal(decoded, expected));
  }
}

TEST_F(KeyLevelsTest, FindsExactlyTheAddedKeysOnAllLevelsAndAfterLoading) {
  std::vector<PermanentKey> old_keys;
  for (int round = 0; round < 400; ++round) {
    KeyLists keys{draw_keys(1 + random_() % 150, round % 50 < 5 ? 40 : 0), draw_keys(random_() % 3)};
    old_keys.push_back(keys.names.front());
    keys.names.insert(keys.names.end(), {old_keys.back(), old_keys[random_() % old_keys.size()]});
    add_keys(keys);
  }
  std::set<size_t> levels;
  for (const KeyRunDescriptor& run : tree_.list_descriptors()) levels.insert(run.level);
  EXPECT_EQ(levels.size(), key_level_count);
  expect_stored_keys(tree_);
  expect_stored_keys(reopen_tree());
}

TEST_F(KeyLevelsTest, MergesRunsWithSeveralIndexPages) {
  KeyTreeLimits limits = version_4_key_limits;
  limits[0] = {40'000, 100'000, 16};
  limits[1] = {UINT64_MAX, 100'000, 0};
  for (int round = 0; round < 10; ++round) add_keys({draw_keys(20'000)}, limits);
  EXPECT_GT(tree_.list_descriptors().back().piece.key_page_count, 128);
  expect_stored_keys(reopen_tree());
}

TEST_F(KeyLevelsTest, RunsDependNeitherOnTheOrderOfKeysNorOnLoading) {
  for (int round = 0; round < 100; ++round) {
    KeyLevels loaded = reopen_tree();
    KeyLists keys{draw_keys(50)};
    add_keys(keys);
    std::ranges::reverse(keys.names);
    loaded.add_keys(pieces_, keys, small_key_limits);
    ASSERT_EQ(encode_fields(loaded.list_descriptors()), encode_fields(tree_.list_descriptors()));
  }
}

TEST_F(KeyLevelsTest, KeysWithOnePrefixCauseNoRewriteOfAWholeLevel) {
  KeyTreeLimits limits = small_key_limits;
  limits[0].capacity_key_count = 4096;
  limits[1].capacity_key_count = UINT64_MAX;
  limits[0].max_run_key_count = 1U << 20;
  add_keys({draw_keys(60'000)}, limits);
  add_keys({draw_keys(4096)}, limits);
  ASSERT_GT(tree_.list_runs().size(), 900);
  for (int round = 0; round < 100; ++round) {
    const uint64_t write_count = pieces_.get_write_count();
    add_keys({draw_keys(50, 40)}, limits);
    ASSERT_LT(pieces_.get_write_count() - write_count, 150);
  }
  expect_stored_keys(tree_);
}

TEST_F(KeyLevelsTest, DirectoryRewritesOnlyThePiecesAroundChangedRuns) {
  for (int round = 0; round < 4; ++round)
    add_keys({draw_keys(40'000)}, {{{0, 1U << 20, 0}, {UINT64_MAX, 32, 0}}});
  const KeyDirectory previous = write_key_directory(pieces_, tree_, {});
  ASSERT_GT(previous.pieces.size(), 10);
  add_keys({draw_keys(1)}, {{{0, 1U << 20, 0}, {UINT64_MAX, 32, 0}}});
  const uint64_t write_count = pieces_.get_write_count();
  auto directory = decode_value<KeyDirectory>(encode_fields(write_key_directory(pieces_, tree_, previous)));
  EXPECT_LE(pieces_.get_write_count() - write_count, 2);

  EXPECT_FALSE(directory.is_loaded());
  directory.load_runs(std::bind_front(&PieceStore::read_piece, pieces_));
  EXPECT_EQ(encode_fields(*directory.runs), encode_fields(tree_.list_descriptors()));
}

TEST_F(KeyLevelsTest, EditedTruncatedOrMissingPieceIsAnErrorAndNeverAMiss) {
  std::vector<PermanentKey> keys = draw_keys(400);
  add_keys({keys}, version_4_key_limits);
  std::ranges::sort(keys);
  keys = {keys.front(), keys.back()};
  const KeyPiece piece = tree_.list_descriptors().at(0).piece;
  ASSERT_EQ(piece.key_page_count, keys.size());
  const Bytes content = pieces_.read_piece(piece.id);
  const std::string path = "/pieces/" + to_hex(piece.id.digest);
  const auto expect_damage_until_repair = [&] {
    const KeyLevels tree = reopen_tree();
    EXPECT_ERROR(tree.find_keys(KeySet::names, keys), corrupt_data, "snapshot piece");
    EXPECT_ERROR(KeyLevels(tree).add_keys(pieces_, {keys}), corrupt_data, "snapshot piece");
    EXPECT_EQ(pieces_.get_damaged_pieces(), std::set{piece.id});
    pieces_.write_piece(piece.id, content);
    EXPECT_EQ(tree.find_keys(KeySet::names, keys), keys);
  };
  for (size_t offset = 0; offset < content.size(); offset += 7) {
    file_system_.open_file(path, OpenMode::read_write)
        ->write_at(offset, Bytes{static_cast<uint8_t>(content[offset] ^ 1)});
    expect_damage_until_repair();
  }
  file_system_.open_file(path, OpenMode::read_write)->truncate_to(content.size() - 1);
  expect_damage_until_repair();
  file_system_.remove_file(path);
  expect_damage_until_repair();
}

// The pool returns the chunk that was released last, which gives the test its address.
TEST_F(KeyLevelsTest, FlippedFilterBitInMemoryHidesNoKey) {
  FilterChunk owner = allocate_filter_chunk();
  auto* const chunk = static_cast<uint8_t*>(owner.get());
  owner.reset();
  const std::vector<PermanentKey> keys = draw_keys(1);
  add_keys({keys});
  for (size_t bit = 0; bit < 8 * KeyFilter::block_bytes; ++bit) {
    chunk[bit / 8] ^= 1U << bit % 8;
    EXPECT_THROW(tree_.find_keys(KeySet::names, keys), MemoryCorruption);
    chunk[bit / 8] ^= 1U << bit % 8;
  }
  EXPECT_EQ(tree_.find_keys(KeySet::names, keys), keys);
}

}  // namespace
}  // namespace lemark
