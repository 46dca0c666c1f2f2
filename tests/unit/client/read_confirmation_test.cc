#include "client/read_confirmation.h"

#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

// Three payments of 100 from bank01 to bank02.
class ReadConfirmationTest : public testing::Test {
 protected:
  ReadConfirmationTest() {
    for (const char* reference : {"a", "b", "c"})
      receipts_.push_back(client_->submit_transfer(make_transfer(reference)).receipt.value());
  }

  LogIndex get_index(size_t offset) const { return receipts_[offset].get_index(); }
  // It claims to reach the end of the feed at the payment `last_offset`.
  TransferPage make_page(std::initializer_list<size_t> offsets, size_t last_offset) const {
    TransferPage page{.next_cursor = get_index(last_offset), .is_at_end = true};
    for (const size_t offset : offsets) page.receipts.push_back(receipts_[offset]);
    return page;
  }
  std::optional<BalanceAnswer> compare_balances(int64_t older_minor, int64_t newer_minor,
                                                const TransferPage& page) const {
    BalanceComparison comparison({"bank01", "EUR"}, {newer_minor, 0, 3, UINT32_MAX},
                                 {older_minor, 0, 1, get_index(0)});
    EXPECT_EQ(comparison.get_next_query().value().cursor, get_index(0));
    comparison.add_page(page);
    EXPECT_FALSE(comparison.get_next_query());
    return comparison.get_confirmed_answer();
  }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::vector<Receipt> receipts_;
};

TEST_F(ReadConfirmationTest, ReceiptsMustLeadFromTheOlderBalanceToTheNewer) {
  const BalanceAnswer answer = compare_balances(-100, -300, make_page({1, 2}, 2)).value();
  EXPECT_EQ(answer.balance_minor, -300);
  EXPECT_EQ(answer.commit_index, get_index(2));
  EXPECT_FALSE(compare_balances(-100, -301, make_page({1, 2}, 2)));
  EXPECT_FALSE(compare_balances(-99, -300, make_page({1, 2}, 2)));
  EXPECT_FALSE(compare_balances(-100, -200, make_page({2}, 2)));
}

TEST_F(ReadConfirmationTest, ReceiptProvesOnlyTheUseThatTheQueryNames) {
  const TransferAnswer answer{TransferStatus::committed, receipts_[0].get_leaf().id, receipts_[0]};
  const Timestamp created_at = receipts_[0].get_transfer().fields.created_at;
  EXPECT_TRUE(is_status_proved({.key = answer.id.value()}, answer));
  EXPECT_TRUE(is_status_proved({.key = ReferenceKey{"bank01", "a", created_at}}, answer));
  EXPECT_FALSE(is_status_proved({.key = ReferenceKey{"bank01", "a", created_at + 1}}, answer));
  EXPECT_FALSE(is_status_proved({.key = ReferenceKey{"bank01", "a"}}, answer));
}

TEST_F(ReadConfirmationTest, ReplicaCannotConfirmItselfOrRaiseTheLookupIndex) {
  StatusConfirmation confirmation;
  EXPECT_FALSE(confirmation.add_answer(0, {.commit_index = 99}));
  EXPECT_FALSE(confirmation.add_answer(0, {.commit_index = 99}));
  EXPECT_EQ(confirmation.add_answer(1, {.commit_index = 7}).value().commit_index, 7);
}

TEST_F(ReadConfirmationTest, PageWithAnOmissionConfirmsNothing) {
  for (const ReplicaId bad_replica : {0, 1}) {
    PageConfirmation confirmation;
    for (const ReplicaId replica : {0, 1}) {
      const TransferPage page = replica == bad_replica ? make_page({0, 2}, 2) : make_page({0, 1, 2}, 2);
      EXPECT_FALSE(confirmation.add_page(replica, page, true));
    }
    EXPECT_EQ(confirmation.add_page(2, make_page({0, 1, 2}, 2), true).value().receipts.size(), 3);
  }
}

TEST_F(ReadConfirmationTest, OneReplicaCannotEndTheFeedEarly) {
  PageConfirmation confirmation;
  EXPECT_FALSE(confirmation.add_page(0, make_page({0}, 0), true));
  EXPECT_FALSE(confirmation.add_page(1, make_page({0, 1}, 1), true));
  const TransferPage page = confirmation.add_page(2, make_page({0, 1, 2}, 2), true).value();
  EXPECT_EQ(page.next_cursor, get_index(1));
  EXPECT_TRUE(page.is_at_end);
}

TEST_F(ReadConfirmationTest, OneReplicaCannotMoveTheStartOfAFeed) {
  for (const size_t false_offset : {0, 2}) {
    PageConfirmation confirmation;
    EXPECT_FALSE(confirmation.add_page(0, make_page({}, false_offset), false));
    EXPECT_FALSE(confirmation.add_page(1, make_page({}, 1), false));
    EXPECT_EQ(confirmation.add_page(2, make_page({}, 1), false).value().next_cursor, get_index(1));
  }
}

}  // namespace
}  // namespace lemark
