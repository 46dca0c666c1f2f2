#include "history/feed_scan.h"

#include <gtest/gtest.h>

#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_feed_chain() {
  static const TestChain chain(75, 1000);
  return chain;
}

// One segment of 32,768 entries is sealed. The parameter tells whether it has a member index.
class FeedScanTest : public testing::TestWithParam<bool> {
 protected:
  FeedScanTest() {
    replica_.restart();
    replica_.commit_from(1);
    replica_.seal_segments();
    if (!GetParam()) replica_.remove_member_index();
  }

  // Returns the indexes of the transfers to `member`.
  std::vector<LogIndex> read_feed(std::string_view member, IndexRange range, size_t max_match_count = 2048) {
    const auto is_match = [&](const Leaf& leaf) {
      ++decoded_count_;
      const auto* transfer = std::get_if<TransferBody>(&leaf.body);
      return transfer != nullptr && transfer->fields.creditor_account == member;
    };
    std::vector<LogIndex> indexes;
    for (; range.first_index <= range.last_index; ++page_count_) {
      const FeedPage page =
          scan_feed(*replica_.history, {member, "", "", range, is_match, max_match_count, 512});
      for (const ReceiptRange& receipts : page.ranges) {
        for (size_t offset = 0; offset < receipts.leaves.size(); ++offset)
          indexes.push_back(receipts.first_index + offset);
      }
      range.first_index = page.last_index + 1;
    }
    return indexes;
  }
  static std::vector<LogIndex> list_expected_indexes(std::string_view member, IndexRange range) {
    std::vector<LogIndex> indexes;
    for (size_t number = 0; const LogIndex index : get_feed_chain().transfer_indexes) {
      if ((number++ % 10 == 0 ? "bank03" : "bank02") == member && range.contains_index(index))
        indexes.push_back(index);
    }
    return indexes;
  }
  void evict_segments() {
    replica_.archive_segments(0);
    ASSERT_EQ(replica_.get_totals().evicted_count, 1);
    *counts_ = {};
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_feed_chain(), 32'768, 2};
  std::shared_ptr<ReadCounts> counts_ = count_archive_reads(replica_);
  const IndexRange all_entries_{1, get_feed_chain().get_last_index()};
  size_t decoded_count_ = 0;
  size_t page_count_ = 0;
};

TEST_P(FeedScanTest, PagesHoldEveryEntryOnceInAnyRange) {
  for (const bool is_evicted : {false, true}) {
    if (is_evicted) evict_segments();
    for (const IndexRange range : {IndexRange{1, 1}, {63, 130}, {16'300, 16'500}, {32'500, 34'000}}) {
      for (const char* member : {"bank02", "bank03"}) {
        EXPECT_EQ(read_feed(member, range, 17), list_expected_indexes(member, range));
      }
    }
  }
}

TEST_P(FeedScanTest, PageTakesAtMostTwoArchiveReadsOnAverage) {
  evict_segments();
  EXPECT_EQ(read_feed("bank03", all_entries_), list_expected_indexes("bank03", all_entries_));
  EXPECT_LE(page_count_, get_feed_chain().transfer_indexes.size() / 10 / 512 + 2);
  EXPECT_LE(counts_->read_count, 2 * page_count_);
}

TEST_P(FeedScanTest, MemberWithoutEntriesDecodesOnlySegmentsWithoutAnIndex) {
  evict_segments();
  EXPECT_TRUE(read_feed("bank04", all_entries_).empty());
  EXPECT_EQ(decoded_count_,
            GetParam() ? 0 : replica_.history->open_segment(1)->get_range().get_entry_count());
  EXPECT_LE(counts_->read_count, GetParam() ? 2 : 5);
}

TEST_P(FeedScanTest, EditedBlockIsReadFromTheOtherArchive) {
  evict_segments();
  file_system_.corrupt_byte(replica_.list_files("/archive0", ".index").at(0), 100'000);
  EXPECT_EQ(read_feed("bank03", {1, 9000}), list_expected_indexes("bank03", {1, 9000}));
  EXPECT_TRUE(replica_.history->get_store().has_suspect_segment());
}

INSTANTIATE_TEST_SUITE_P(MemberIndex, FeedScanTest, testing::Bool());

}  // namespace
}  // namespace lemark
