#include <gmock/gmock.h>

#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_finder_chain() {
  static const TestChain chain(900, 40);
  return chain;
}

// The parameter is segment_entry_count: 64 gives two levels of tables, and 8192 gives segments with several
// pages.
class ReferenceFinderTest : public testing::TestWithParam<uint64_t> {
 protected:
  ReferenceFinderTest() {
    // A parallel loop adds only its longest iteration to read_count, which therefore counts serial rounds.
    replica_.options.run_archive_loop = [this](size_t count, const LoopBody& body) {
      const uint64_t start_count = counts_->read_count;
      uint64_t end_count = start_count;
      for (size_t index = 0; index < count; ++index) {
        body(index);
        end_count = std::max(end_count, std::exchange(counts_->read_count, start_count));
      }
      counts_->read_count = end_count;
    };
    replica_.commit_from(1);
    replica_.seal_segments();
    replica_.archive_segments(0);
  }

  // Searches a sample of the sealed transfers, each with empty memory caches, and verifies the receipts.
  uint64_t measure_max_round_count(bool is_first_use = false) {
    uint64_t max_round_count = 0;
    for (size_t number = 0; number < get_finder_chain().transfer_indexes.size(); number += 97) {
      replica_.restart();
      const LogIndex index = get_finder_chain().transfer_indexes[number];
      if (index > replica_.history->get_last_index()) break;
      counts_->read_count = 0;
      ReferenceSearch search = make_search(number);
      search.is_first_use = is_first_use;
      const ReceiptRange receipt = replica_.history->find_reference(search).value();
      max_round_count = std::max(max_round_count, counts_->read_count);
      EXPECT_EQ(receipt.first_index, index);
      verify_receipt_range(receipt);
    }
    return max_round_count;
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_finder_chain(), GetParam(), 2};
  std::shared_ptr<ReadCounts> counts_ = count_archive_reads(replica_);
};

TEST_P(ReferenceFinderTest, ArchivedReceiptTakesTwoRoundsOfReads) { EXPECT_EQ(measure_max_round_count(), 2); }

TEST_P(ReferenceFinderTest, FirstUseTakesTwoRoundsOfReads) {
  EXPECT_EQ(measure_max_round_count(/*is_first_use=*/true), 2);
}

TEST_P(ReferenceFinderTest, AbsenceTakesOneRoundOrTwoWithoutLayouts) {
  const auto count_rounds = [&] {
    replica_.restart();
    counts_->read_count = 0;
    EXPECT_FALSE(replica_.history->find_reference({"bank01", "absent"}));
    return counts_->read_count;
  };
  EXPECT_EQ(count_rounds(), 1);
  file_system_.remove_directory("/data/history/layouts");
  file_system_.remove_directory("/data/history/references/layouts");
  EXPECT_EQ(count_rounds(), 2);
  EXPECT_EQ(count_rounds(), 1);
}

TEST_P(ReferenceFinderTest, SearchRestoresTheLayouts) {
  for (const std::string name : {"layouts", "references/layouts"})
    file_system_.remove_directory("/data/history/" + name);
  EXPECT_GT(measure_max_round_count(), 2);
  EXPECT_EQ(measure_max_round_count(), 2);
}

TEST_P(ReferenceFinderTest, EditedLayoutsHideNoReferenceAndAreRewritten) {
  const auto paths = replica_.list_files("/data/history/layouts", "");
  ASSERT_FALSE(paths.empty());
  for (const auto& path : paths) {
    Bytes content = read_file(file_system_, path);
    for (size_t offset = 40; offset < content.size(); offset += 53) content[offset] ^= 0xff;
    content.pop_back();
    replace_file(file_system_, path, content);
  }
  EXPECT_GT(measure_max_round_count(), 2);
  EXPECT_EQ(measure_max_round_count(), 2);
}

TEST_P(ReferenceFinderTest, PrefetchFromAnEditedArchiveHidesNoReference) {
  for (const auto& path : replica_.list_files("/archive0", ".index"))
    replace_file(file_system_, path, Bytes(read_file(file_system_, path).size()));
  EXPECT_GT(measure_max_round_count(), 2);
}

INSTANTIATE_TEST_SUITE_P(SegmentSizes, ReferenceFinderTest, testing::Values(64, 8192));

}  // namespace
}  // namespace lemark
