#include "snapshot/run_tree.h"

#include <gtest/gtest.h>

#include <random>

#include "common/text.h"
#include "testing/error_matchers.h"
#include "testing/simulated_file_system.h"

namespace lemark {
namespace {

class RunTreeTest : public testing::Test {
 protected:
  RunTreeTest() { file_system_.create_directories("/pieces"); }

  // Adds one table of new and replaced records, all with the same created_at.
  void add_random_table(size_t record_count, Timestamp created_at, Timestamp retention_horizon) {
    ReferenceTable table(1);
    for (size_t count = 0; count < record_count; ++count) {
      RecordKey key{random_(), random_()};
      if (const auto old = expected_records_.lower_bound(key);
          count % 8 == 0 && old != expected_records_.end()) {
        key = old->first;
      }
      expected_records_[key] = {key, random_(), random_(), created_at};
      table.store_record(table.hash_key(key), expected_records_[key]);
    }
    tree_.add_table(pieces_, table, retention_horizon);
  }

  void expect_retained_records(const RunTree& tree, Timestamp retention_horizon) const {
    std::vector<RecordKey> keys;
    std::vector<ReferenceRecord> expected;
    for (const auto& [key, record] : expected_records_) {
      if (record.created_at < retention_horizon) continue;
      // The second key is absent, but has the same bucket and fingerprint.
      keys.insert(keys.end(), {key, {key.high ^ 1, key.low}});
      expected.push_back(record);
    }
    EXPECT_TRUE(tree.find_records(keys) == expected);
  }

  static std::filesystem::path get_path(const PieceId& id) { return "/pieces/" + to_hex(id.digest); }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): the test is reproducible.
  SimulatedFileSystem file_system_{1};
  PieceStore pieces_{file_system_, "/pieces"};
  RunTree tree_;
  std::map<RecordKey, ReferenceRecord> expected_records_;
};

TEST_F(RunTreeTest, FindsTheNewestRecordsAcrossLevelsAndAfterLoading) {
  for (int table = 0; table < 700; ++table) add_random_table(40, table, 0);
  std::map<KeyRange, int> run_counts;
  for (const RunDescriptor& run : tree_.get_descriptor().runs) EXPECT_LE(++run_counts[run.range], 16);
  EXPECT_EQ(run_counts.rbegin()->first.level, 3);
  expect_retained_records(tree_, 0);
  expect_retained_records(RunTree(pieces_, tree_.get_descriptor()), 0);
}

// The pool returns its chunks in reverse order of their release, which gives the test their addresses.
TEST_F(RunTreeTest, FlippedFilterBitHidesNoRecordFromAQueryAndIsFoundByTheScrub) {
  std::vector<uint8_t*> chunks;
  {
    const std::array owners{allocate_filter_chunk(), allocate_filter_chunk()};
    for (const FilterChunk& owner : owners) chunks.push_back(static_cast<uint8_t*>(owner.get()));
  }
  add_random_table(100, 1, 0);
  // 8 buckets of 12 bytes and the end position, or the first 50 fingerprints.
  constexpr size_t tested_bit_count = size_t{100} * 8;
  for (uint8_t* chunk : chunks) {
    for (size_t bit = 0; bit < tested_bit_count; ++bit) {
      chunk[bit / 8] ^= 1U << bit % 8;
      for (const auto& [key, record] : expected_records_) {
        try {
          ASSERT_TRUE(tree_.find_records(std::array{key}) == std::vector{record}) << bit;
        } catch (const MemoryCorruption&) {
          continue;
        }
      }
      ASSERT_THROW(tree_.scrub_memory(0), MemoryCorruption) << bit;
      chunk[bit / 8] ^= 1U << bit % 8;
    }
  }
  tree_.scrub_memory(0);
}

TEST_F(RunTreeTest, DiskUseStopsGrowingBeyondTheWindow) {
  constexpr Timestamp window = 30;
  constexpr size_t table_record_count = 300;
  for (Timestamp time = window; time < 10 * window; ++time) {
    add_random_table(table_record_count, time, time - window);
    uint64_t byte_count = 0;
    for (const RunDescriptor& run : tree_.get_descriptor().runs) byte_count += run.records.size;
    ASSERT_LE(byte_count, 2 * window * table_record_count * sizeof(ReferenceRecord));
  }
  expect_retained_records(tree_, 9 * window - 1);
}

TEST_F(RunTreeTest, FilterNeedsUnderThreeBytesPerRecord) {
  add_random_table(10'000, 0, 0);
  EXPECT_LT(tree_.get_descriptor().runs.at(0).filter.size,
            2.6 * static_cast<double>(expected_records_.size()));
}

TEST_F(RunTreeTest, FindsRecordsInEveryChunkOfALoadedFilter) {
  add_random_table(2 * filter_chunk_bytes / 3, 0, 0);
  expect_retained_records(RunTree(pieces_, tree_.get_descriptor()), 0);
}

TEST_F(RunTreeTest, EditedRecordIsAnErrorAndNeverAnAbsence) {
  add_random_table(1000, 0, 0);
  const PieceId records = tree_.get_descriptor().runs.at(0).records;
  const Bytes content = pieces_.read_piece(records);
  file_system_.corrupt_byte(get_path(records), 0);
  const std::array keys = {expected_records_.begin()->first};
  EXPECT_ERROR(tree_.find_records(keys), corrupt_data, "does not match its digest");
  EXPECT_THAT(pieces_.list_missing_pieces({records}), testing::ElementsAre(records));
  EXPECT_THROW(tree_.find_records(keys), Error);

  pieces_.write_piece(records, content);
  EXPECT_FALSE(pieces_.has_damaged_piece());
  expect_retained_records(tree_, 0);
}

TEST_F(RunTreeTest, FilterIsReadAndVerifiedAtItsFirstUse) {
  add_random_table(1000, 0, 0);
  const PieceId filter = tree_.get_descriptor().runs.at(0).filter;
  const Bytes content = pieces_.read_piece(filter);
  file_system_.corrupt_byte(get_path(filter), 500);
  const RunTree loaded(pieces_, tree_.get_descriptor());
  const std::array keys = {expected_records_.begin()->first};
  EXPECT_ERROR(loaded.find_records(keys), corrupt_data, "does not match its digest");
  EXPECT_THAT(pieces_.get_damaged_pieces(), testing::ElementsAre(filter));

  pieces_.write_piece(filter, content);
  expect_retained_records(loaded, 0);
}

TEST_F(RunTreeTest, SortsKeysThatShareAPrefix) {
  ReferenceTable table(1);
  for (size_t count = 0; count < 2000; ++count) {
    const RecordKey key{random_() >> (count % 2 * 40), random_()};
    expected_records_[key] = {key, random_(), count, 0};
    table.store_record(table.hash_key(key), expected_records_[key]);
  }
  tree_.add_table(pieces_, table, 0);
  expect_retained_records(tree_, 0);
}

}  // namespace
}  // namespace lemark
