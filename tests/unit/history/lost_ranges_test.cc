#include <gmock/gmock.h>

#include "common/codec.h"
#include "history/key_search.h"
#include "testing/error_matchers.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const TestChain& get_lossy_chain() {
  static const TestChain chain(210, 40);
  return chain;
}

LogIndex get_checkpoint_index(int position) {
  return std::next(get_lossy_chain().certificates.begin(), position)->first;
}

// The parameter is the position of the checkpoint before the lost range.
class LostRangesTest : public testing::TestWithParam<int> {
 protected:
  LostRangesTest() {
    peer_.commit_from(1);
    peer_.seal_segments();
    replica_.commit_from(lost_.last_index + 1);
    replica_.seal_segments();
  }

  void sign_range(const SegmentAnchor& anchor) {
    const LostRange range{lost_.first_index, lost_.last_index, lost_.last_index, encode_fields(anchor)};
    replica_.history->get_lost_ranges().load_signed_ranges({{.lost_ranges = {range}}});
  }
  void rebuild_range(IndexRange range) {
    replica_.rebuild_range(*make_history_source(*peer_.history), range);
  }
  void continue_without_range() {
    sign_range({*get_lossy_chain().certificates.at(lost_.first_index - 1)});
    rebuild_range({1, lost_.first_index - 1});
    replica_.history->get_lost_ranges().abandon_range(lost_);
  }
  std::vector<KeyHit> search_all_entries(const std::string& reference) const {
    return search_keys(*replica_.history, {compute_reference_key("bank01", reference)},
                       {1, get_lossy_chain().get_last_index()});
  }

  const IndexRange lost_{get_checkpoint_index(GetParam()) + 1, get_checkpoint_index(GetParam() + 2)};
  SimulatedFileSystem file_system_{1};
  TestReplica peer_{file_system_, get_lossy_chain(), 64, 0, "/peer"};
  TestReplica replica_{file_system_, get_lossy_chain(), 64, 2};
};

TEST_P(LostRangesTest, SignedRangeIsAwaitedUntilItIsAbandoned) {
  sign_range({*get_lossy_chain().certificates.at(lost_.first_index - 1)});
  rebuild_range({1, lost_.first_index - 1});
  EXPECT_THAT(replica_.history->get_missing_ranges(), ElementsAre(lost_));
  EXPECT_ERROR(search_all_entries("absent"), unavailable, "not in this replica's history yet");
  replica_.history->get_lost_ranges().abandon_range(lost_);
  EXPECT_THAT(replica_.history->get_missing_ranges(), IsEmpty());
  EXPECT_THAT(search_all_entries("absent"), IsEmpty());
}

TEST_P(LostRangesTest, AnchorOfOtherEntriesIsRefused) {
  CommitCertificate certificate = *get_lossy_chain().certificates.at(lost_.first_index - 1);
  certificate.checkpoint.root[0] ^= 1;
  sign_range({certificate});
  EXPECT_ERROR(rebuild_range({1, lost_.first_index - 1}), bad_signature, "the certificate of their anchor");
}

TEST_P(LostRangesTest, EveryOtherTransferHasAReceiptAndNoLostOneIsAbsent) {
  continue_without_range();
  EXPECT_EQ(replica_.archive_segments(0), "");
  EXPECT_GE(replica_.history->get_reference_tree().get_store().get_catalog().get_totals().segment_count, 2);
  EXPECT_ERROR(replica_.log->read_frames(lost_.last_index + 1, 1), not_found, "");
  for (size_t number = 0; number < get_lossy_chain().transfer_indexes.size(); number += 13) {
    const LogIndex index = get_lossy_chain().transfer_indexes[number];
    for (const bool is_first_use : {false, true}) {
      ReferenceSearch search = make_search(number);
      search.is_first_use = is_first_use;
      search.min_window_seconds = Configuration().duplicate_window_seconds;
      if (lost_.contains_index(index)) {
        EXPECT_ERROR(replica_.history->find_reference(search), unavailable, "lost in a disaster recovery");
        continue;
      }
      const ReceiptRange receipt = replica_.history->find_reference(search).value();
      EXPECT_EQ(receipt.first_index, index);
      verify_receipt_range(receipt);
      EXPECT_THAT(search_all_entries(search.reference), testing::Not(IsEmpty()));
    }
  }
}

TEST_P(LostRangesTest, RangeHidesATransferWhoseReferenceItCanHaveReused) {
  continue_without_range();
  ReferenceSearch search = make_search(0);
  search.min_window_seconds = 0;
  EXPECT_ERROR(replica_.history->find_reference(search), unavailable, "lost in a disaster recovery");
  search.is_first_use = true;
  EXPECT_EQ(replica_.history->find_reference(search).value().first_index,
            get_lossy_chain().transfer_indexes[0]);
}

TEST_P(LostRangesTest, CheckpointsAfterTheRangeHaveConsistencyProofs) {
  continue_without_range();
  const uint64_t new_size = get_lossy_chain().get_last_index() + 1;
  for (uint64_t old_size = lost_.last_index + 1; old_size < new_size; old_size += 7) {
    ASSERT_EQ(build_consistency_proof(replica_.history->open_node_reader(), old_size, new_size),
              build_consistency_proof(peer_.history->open_node_reader(), old_size, new_size));
  }
}

TEST_P(LostRangesTest, NoTableHidesARangeThatReturns) {
  continue_without_range();
  replica_.archive_segments(0);
  replica_.restart();
  replica_.commit_from(replica_.history->get_last_index() + 1);
  rebuild_range(lost_);
  const auto& indexes = get_lossy_chain().transfer_indexes;
  const size_t number = std::ranges::lower_bound(indexes, lost_.first_index) - indexes.begin();
  EXPECT_EQ(replica_.history->find_reference(make_search(number)).value().first_index, indexes[number]);
}

INSTANTIATE_TEST_SUITE_P(Positions, LostRangesTest, testing::Values(1, 15, 33));

}  // namespace
}  // namespace lemark
