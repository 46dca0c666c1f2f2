#include <random>

#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

constexpr size_t page_entry_count = 4;
constexpr size_t stored_entry_bytes = catalog_entry_bytes + sizeof(Digest);

Catalog open_catalog(FileSystem& file_system) { return {file_system, "/catalog", {}, page_entry_count}; }

// Segment N holds the entries 10 N + 1 to 10 N + 10.
SegmentRecord make_record(uint64_t number, SegmentState state = SegmentState::evicted) {
  return {{10 * number + 1, 10 * number + 10}, {number, number}, {}, 1, state};
}

void expect_records(const Catalog& catalog, uint64_t count) {
  ASSERT_EQ(catalog.get_totals().segment_count, count);
  EXPECT_THAT(catalog.get_gaps(), testing::ElementsAre(IndexRange{10 * count + 1, UINT64_MAX}));
  for (uint64_t number = 0; number < count; ++number) {
    const IndexRange expected = make_record(number).range;
    ASSERT_EQ(catalog.find_record_at(number).value().range, expected);
    ASSERT_EQ(catalog.find_record_from(10 * number + 5).value().range, expected);
    ASSERT_EQ(catalog.find_record_through(10 * number + 5).value().range, expected);
    ASSERT_EQ(catalog.find_range_created_in({number, number}), expected);
  }
}

TEST(CatalogTest, FindsRecordsByTimeInAnyInsertionOrder) {
  std::mt19937_64 random(1);
  std::vector<SegmentRecord> records;
  for (LogIndex index = 1; index <= 100; ++index) {
    const Timestamp time = 1000 + 10 * index;
    records.push_back({{index, index},
                       index % 9 == 0 ? TimeRange{} : TimeRange{time - random() % 300, time},
                       {},
                       0,
                       SegmentState::evicted});
  }
  std::ranges::shuffle(records, random);
  SimulatedFileSystem file_system(1);
  Catalog catalog(file_system, "/catalog", {}, page_entry_count);
  for (const SegmentRecord& record : records) catalog.put_record(record);
  EXPECT_THAT(catalog.get_gaps(), testing::ElementsAre(IndexRange{101, UINT64_MAX}));
  for (Timestamp time = 600; time < 2100; time += 3) {
    const TimeRange range{time, time + 2};
    IndexRange expected{UINT64_MAX, 0};
    for (const SegmentRecord& record : records) {
      if (!record.created_at.overlaps_range(range)) continue;
      expected = {std::min(expected.first_index, record.range.first_index),
                  std::max(expected.last_index, record.range.last_index)};
    }
    const auto actual = catalog.find_range_created_in(range);
    if (expected.last_index == 0) continue;
    ASSERT_TRUE(actual && actual->first_index <= expected.first_index &&
                actual->last_index >= expected.last_index);
    ASSERT_LE(actual->get_entry_count(), 40);
  }
}

TEST(CatalogTest, FileStaysSmallWhetherHistoryGrowsForwardsOrBackwards) {
  constexpr uint64_t count = 1023;  // It leaves three entries on each of five levels.
  for (const bool is_forward : {true, false}) {
    SimulatedFileSystem file_system(1);
    Catalog catalog = open_catalog(file_system);
    for (uint64_t step = 0; step < count; ++step) {
      const uint64_t number = is_forward ? step : count - 1 - step;
      catalog.put_record(make_record(number, SegmentState::local));
      catalog.put_record(make_record(number));
      ASSERT_LE(read_file(file_system, "/catalog").size(), 20 * stored_entry_bytes);
    }
    expect_records(catalog, count);
    expect_records(open_catalog(file_system), count);
  }
}

TEST(CatalogTest, ReplacesARecordInsideAPage) {
  SimulatedFileSystem file_system(1);
  Catalog catalog = open_catalog(file_system);
  for (uint64_t number = 0; number < 64; ++number) catalog.put_record(make_record(number));
  EXPECT_FALSE(catalog.can_put_range({215, 220}));
  catalog.put_record(make_record(21, SegmentState::local));
  EXPECT_EQ(open_catalog(file_system).find_record_from(0, SegmentState::local)->range, make_record(21).range);
  catalog.put_record(make_record(21));
  EXPECT_EQ(read_file(file_system, "/catalog").size(), stored_entry_bytes);
  expect_records(open_catalog(file_system), 64);
}

struct FoldingScenario {
  explicit FoldingScenario(SimulatedFileSystem& disk) : file_system(disk) {
    Catalog catalog = open_catalog(disk);
    while (saved_count < 15) catalog.put_record(make_record(saved_count++));
  }
  void run() {
    Catalog catalog = open_catalog(file_system);
    catalog.put_record(make_record(saved_count));
    ++saved_count;
    catalog.put_record(make_record(5, SegmentState::local));
  }
  void check() const {
    const Catalog catalog = open_catalog(file_system);
    EXPECT_GE(catalog.get_totals().segment_count, saved_count);
    expect_records(catalog, catalog.get_totals().segment_count);
  }

  SimulatedFileSystem& file_system;
  uint64_t saved_count = 0;
};

TEST(CatalogTest, FaultAtAnyCallOfFoldingLosesNoRecord) { run_fault_sweep<FoldingScenario>(1); }

TEST(CatalogTest, EditedPageHidesNoReferenceAndIsRebuiltFromAnArchive) {
  const TestChain chain(100, 30);
  // There are more than eight pages, one of which holds eight others.
  for (size_t page = 0; page < 9; ++page) {
    SimulatedFileSystem file_system(1);
    TestReplica replica(file_system, chain, 16, 2);
    replica.commit_from(1);
    replica.seal_segments();
    replica.archive_segments(0);
    file_system.corrupt_byte(replica.list_files("/data/history/catalog-pages", "").at(page), 9);
    replica.restart();
    replica.commit_from(1);
    EXPECT_ERROR(replica.scrub_all_segments(), unavailable, "page");
    replica.archive_segments(0);
    EXPECT_ERROR(replica.history->find_reference({"bank01", "absent"}), unavailable, "history yet");
    const auto source = make_archive_source(*replica.history, *replica.options.archives[0], 0);
    replica.rebuild_range(*source, replica.history->get_missing_ranges().at(0));
    replica.archive_segments(0);
    replica.expect_complete_history(29);
  }
}

}  // namespace
}  // namespace lemark
