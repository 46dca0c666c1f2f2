#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

// Three payments from bank01 to bank02.
class TransferPageTest : public testing::Test {
 protected:
  TransferPageTest() {
    for (const char* reference : {"a", "b", "c"}) {
      receipts_.push_back(client_->submit_transfer(make_transfer(reference)).receipt.value());
    }
  }

  WatchAnswer make_answer(std::initializer_list<size_t> receipt_indexes) const {
    WatchAnswer answer{.next_cursor = receipts_.back().get_index(),
                       .commit_index = receipts_.back().get_index()};
    for (const size_t index : receipt_indexes) answer.ranges.push_back(receipts_[index].get_range().receipts);
    return answer;
  }
  TransferPage verify_answer(const WatchAnswer& answer) const {
    return verify_watch_answer(client_->get_context(), query_, answer, {});
  }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::vector<Receipt> receipts_;
  WatchQuery query_{.member = "bank02"};
};

TEST_F(TransferPageTest, RepeatedReorderedAndForeignEntriesAreRejected) {
  EXPECT_EQ(verify_answer(make_answer({0, 1, 2})).receipts.size(), 3);
  EXPECT_ERROR(verify_answer(make_answer({0, 0})), invalid_argument, "out of order");
  EXPECT_ERROR(verify_answer(make_answer({1, 0})), invalid_argument, "out of order");
  query_.cursor = receipts_[0].get_index();
  EXPECT_ERROR(verify_answer(make_answer({0})), invalid_argument, "out of order");
  query_.member = "bank03";
  EXPECT_ERROR(verify_answer(make_answer({1})), invalid_argument, "not in the feed of bank03");
}

TEST_F(TransferPageTest, ForgedProofAndBackwardCursorAreRejected) {
  WatchAnswer answer = make_answer({2});
  --answer.next_cursor;
  EXPECT_ERROR(verify_answer(answer), invalid_argument, "next_cursor");
  answer = make_answer({2});
  answer.ranges[0].range_proof[0][0] ^= 1;
  EXPECT_ERROR(verify_answer(answer), bad_signature, "Merkle proof");
}

// They would make the pages of correct replicas look incomplete.
TEST_F(TransferPageTest, EntriesOfAPageWithoutCursorAreRejected) {
  query_.cursor.reset();
  EXPECT_TRUE(verify_answer(make_answer({})).is_at_end);
  EXPECT_ERROR(verify_answer(make_answer({0})), invalid_argument, "starts at the end");
}

TEST_F(TransferPageTest, PageBeyondLastIndexIsRejected) {
  query_.last_index = receipts_[1].get_index();
  EXPECT_ERROR(verify_answer(make_answer({0, 1})), invalid_argument, "next_cursor");
}

TEST_F(TransferPageTest, OmittedEntryIsDetectedBySequenceNumbers) {
  SequenceChecker checker(query_);
  checker.check_entry(receipts_[0].get_leaf(), receipts_[0].get_index());
  EXPECT_ERROR(checker.check_entry(receipts_[2].get_leaf(), receipts_[2].get_index()), corrupt_data,
               "sequence 3 follows 1");
}

}  // namespace
}  // namespace lemark
