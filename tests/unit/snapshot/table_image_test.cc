// A table that the product does not have, through rollbacks, commits, snapshots and restores.

#include "snapshot/table_image.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "ledger/ledger_tables.h"
#include "testing/error_matchers.h"
#include "testing/simulated_file_system.h"

namespace lemark {
namespace {

// It is large, so that a few thousand keys fill several pages.
struct PaddedRecord {
  static constexpr TableNumber table_number = 200;

  RecordKey key;
  uint64_t value = 0;
  std::array<uint64_t, 125> padding{};
};
using PaddedTable = ResidentTable<PaddedRecord>;
constexpr size_t page_record_count = (TableImage::max_page_bytes - 1) / sizeof(PaddedRecord);

// Sorts like `number`, and uses both words.
RecordKey make_table_key(uint64_t number) { return {number / 3, number % 3}; }

// A table and its snapshot builder.
struct TableReplica {
  explicit TableReplica(uint64_t hash_seed) : table(hash_seed) { file_system.create_directories("/pieces"); }

  void build_snapshot(TableDelta delta) {
    pieces = image.apply_delta(store, {.resident_tables = {std::move(delta)}});
  }
  // Commits all changes, and returns the number of pieces that their snapshot writes.
  uint64_t take_snapshot() {
    const uint64_t write_count = store.get_write_count();
    TableDelta delta = table.capture_delta();
    table.commit_through(table.get_savepoint());
    build_snapshot(std::move(delta));
    return store.get_write_count() - write_count;
  }
  void restore_snapshot(uint64_t hash_seed) {
    table = PaddedTable(hash_seed);
    image = TableImage(store, pieces, [&](ByteView piece) { table.restore_records(piece.subspan(1)); });
  }
  void store_range(uint64_t begin, uint64_t end) {
    for (uint64_t number = begin; number < end; ++number)
      table.store_record({make_table_key(number), number});
  }

  SimulatedFileSystem file_system{1};
  PieceStore store{file_system, "/pieces"};
  PaddedTable table;
  TableImage image;
  std::vector<TablePiece> pieces;
};

// The first replica executes every frame, and rolls some back. The second executes only committed frames,
// and restores snapshots. Both must match a std::map, and have the same pieces.
class TableHistoryTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t key_count = 6000;

  struct TableFrame {
    std::vector<std::pair<uint64_t, uint64_t>> changes;  // The value 0 erases the key.
    std::optional<TableDelta> delta;                     // If it ends with a snapshot point.
    Savepoint savepoint;
    std::map<uint64_t, uint64_t> values;
  };

  static void apply_changes(const TableFrame& frame, PaddedTable& table) {
    for (const auto& [number, value] : frame.changes) {
      if (value == 0) {
        table.erase_record(make_table_key(number));
      } else {
        table.store_record({make_table_key(number), value});
      }
    }
  }

  static void compare_table(const PaddedTable& table, const TableFrame& frame) {
    std::map<uint64_t, uint64_t> values;
    for (uint64_t number = 0; number < key_count; ++number) {
      if (const PaddedRecord* record = table.find_record(make_table_key(number)))
        values[number] = record->value;
    }
    ASSERT_TRUE(values == frame.values);
  }

  void execute_frame() {
    TableFrame frame{.values = frames_.back().values};
    const uint64_t range_size = 1 + random_() % (random_() % 2 == 0 ? 20 : 2500);
    const uint64_t first_number = random_() % key_count;
    const uint64_t erased_quarters = random_() % 5;
    for (uint64_t count = random_() % (2 * range_size); count > 0; --count) {
      const uint64_t number = (first_number + random_() % range_size) % key_count;
      const uint64_t value = random_() % 4 < erased_quarters ? 0 : random_() | 1;
      frame.changes.emplace_back(number, value);
      frame.values[number] = value;
      if (value == 0) frame.values.erase(number);
    }
    apply_changes(frame, first_.table);
    if (random_() % 3 == 0) frame.delta = first_.table.capture_delta();
    frame.savepoint = first_.table.get_savepoint();
    frames_.push_back(std::move(frame));
  }

  void commit_frame() {
    frames_.pop_front();
    const TableFrame& frame = frames_.front();
    first_.table.commit_through(frame.savepoint);
    apply_changes(frame, second_.table);
    if (!frame.delta) return second_.table.commit_through(second_.table.get_savepoint());
    first_.build_snapshot(*frame.delta);
    second_.take_snapshot();
    ASSERT_EQ(first_.pieces, second_.pieces);
    size_t record_count = 0;
    for (const TablePiece& piece : first_.pieces) {
      record_count += piece.id.size / sizeof(PaddedRecord);
      EXPECT_LE(piece.id.size, TableImage::max_page_bytes);
      EXPECT_GE(piece.id.size, piece == first_.pieces.back() ? 2 : TableImage::max_page_bytes / 4);
    }
    EXPECT_EQ(record_count, frame.values.size());
    max_page_count_ = std::max(max_page_count_, first_.pieces.size());
    if (random_() % 3 == 0) second_.restore_snapshot(random_());
    compare_table(second_.table, frame);
  }

  std::mt19937_64 random_{GetParam()};
  TableReplica first_{1};
  TableReplica second_{2};
  // The committed frame, and then the others.
  std::deque<TableFrame> frames_{{.savepoint = first_.table.get_savepoint()}};
  size_t max_page_count_ = 0;
};

TEST_P(TableHistoryTest, AgreesWithAMap) {
  for (int step = 0; step < 100 && !HasFatalFailure(); ++step) {
    const uint64_t action = random_() % 8;
    if (action == 0) {
      frames_.resize(1 + random_() % frames_.size());
      first_.table.roll_back_to(frames_.back().savepoint);
    } else if (action <= 2) {
      for (uint64_t count = random_() % frames_.size(); count > 0; --count) commit_frame();
    } else {
      execute_frame();
    }
    compare_table(first_.table, frames_.back());
    first_.table.scrub_memory(step);
  }
  EXPECT_GT(max_page_count_, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableHistoryTest, testing::Range<uint64_t>(0, 4));

TEST(TableImageTest, SnapshotWritesOnlyTheChangedPages) {
  TableReplica replica(1);
  replica.store_range(0, 4 * page_record_count);
  EXPECT_EQ(replica.take_snapshot(), 4);
  EXPECT_EQ(replica.take_snapshot(), 0);
  replica.restore_snapshot(2);
  replica.table.erase_record(make_table_key(page_record_count));
  EXPECT_EQ(replica.take_snapshot(), 1);
  EXPECT_EQ(replica.pieces.size(), 4);

  for (uint64_t number = 0; number < 4 * page_record_count; ++number)
    replica.table.erase_record(make_table_key(number));
  EXPECT_EQ(replica.take_snapshot(), 0);
  EXPECT_TRUE(replica.pieces.empty());
}

TEST(TableImageTest, CorruptRecordReachesNoLookupSnapshotOrMerge) {
  TableReplica replica(1);
  replica.store_range(0, 1);
  // NOLINTNEXTLINE(*-const-cast): a hardware fault ignores const.
  const_cast<PaddedRecord*>(replica.table.find_record(make_table_key(0)))->value ^= 4;
  EXPECT_THROW(replica.table.find_record(make_table_key(0)), MemoryCorruption);
  EXPECT_THROW(replica.table.scrub_memory(0), MemoryCorruption);
  EXPECT_THROW(replica.build_snapshot(replica.table.capture_delta()), MemoryCorruption);
  EXPECT_THROW(replica.table.commit_through(replica.table.get_savepoint()), MemoryCorruption);
}

TEST(TableImageTest, LedgerRefusesAnUnknownTableAndATruncatedRecord) {
  LedgerTables tables(1);
  EXPECT_ERROR(tables.restore_piece(Bytes{PaddedRecord::table_number}), invalid_argument,
               "unknown table 200");
  EXPECT_ERROR(tables.restore_piece(Bytes{StreamSlot::table_number, 0}), invalid_argument, "truncated");
}

}  // namespace
}  // namespace lemark
