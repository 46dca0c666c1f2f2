#include "client/pushed_entries.h"

#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

// Three payments from bank01 to bank02. Both streams have started at index 0.
class PushedEntriesTest : public testing::Test {
 protected:
  PushedEntriesTest() {
    for (const char* reference : {"a", "b", "c"}) {
      receipts_.push_back(client_->submit_transfer(make_transfer(reference)).receipt.value());
      indexes_.push_back(receipts_.back().get_index());
    }
    entries_.add_source_page({}, 0, {});
    entries_.add_witness_indexes({}, 0, {});
  }

  std::vector<LogIndex> list_confirmed_indexes(LogIndex cursor, uint32_t max_count = 10) const {
    std::vector<LogIndex> indexes;
    for (const Receipt& receipt : entries_.copy_page(cursor, {.max_count = max_count}, {}).receipts)
      indexes.push_back(receipt.get_index());
    return indexes;
  }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::vector<Receipt> receipts_;
  std::vector<LogIndex> indexes_;
  PushedEntries entries_;
};

TEST_F(PushedEntriesTest, PageEndsWhereTheSlowerReplicaDoes) {
  entries_.add_source_page({.receipts = receipts_}, indexes_[2] + 100, {});
  EXPECT_TRUE(list_confirmed_indexes(0).empty());
  EXPECT_TRUE(entries_.get_unconfirmed_time());
  entries_.add_witness_indexes(std::span(indexes_).first(1), indexes_[0], {});
  EXPECT_EQ(list_confirmed_indexes(0), std::vector{indexes_[0]});
  EXPECT_EQ(entries_.copy_page(0, {}, {}).next_cursor, indexes_[0]);
  entries_.add_witness_indexes(std::span(indexes_).last(2), indexes_[2], {});
  EXPECT_EQ(list_confirmed_indexes(0), indexes_);
  EXPECT_FALSE(entries_.get_unconfirmed_time());
  EXPECT_EQ(entries_.copy_page(indexes_[0], {.max_count = 1}, {}).next_cursor, indexes_[1]);
}

TEST_F(PushedEntriesTest, EveryOmissionByEitherReplicaIsDetected) {
  const PushedEntries started = entries_;
  for (std::ptrdiff_t offset = 0; offset < 3; ++offset) {
    std::vector<Receipt> receipts = receipts_;
    receipts.erase(receipts.begin() + offset);
    entries_ = started;
    entries_.add_source_page({.receipts = receipts}, indexes_[2], {});
    EXPECT_ERROR(entries_.add_witness_indexes(indexes_, indexes_[2], {}), unavailable, "only one of two");
    std::vector<LogIndex> indexes = indexes_;
    indexes.erase(indexes.begin() + offset);
    entries_ = started;
    entries_.add_witness_indexes(indexes, indexes_[2], {});
    EXPECT_ERROR(entries_.add_source_page({.receipts = receipts_}, indexes_[2], {}), unavailable,
                 "only one of two");
  }
}

TEST_F(PushedEntriesTest, EntriesStartAfterTheLaterStreamAndAfterDroppedOnes) {
  entries_ = {};
  entries_.add_source_page({}, 0, {});
  entries_.add_source_page({.receipts = receipts_}, indexes_[2], {});
  entries_.add_witness_indexes({}, indexes_[0], {});
  entries_.add_witness_indexes(std::span(indexes_).last(2), indexes_[2], {});
  EXPECT_EQ(entries_.get_start_index(), indexes_[0]);
  EXPECT_EQ(list_confirmed_indexes(indexes_[0]), (std::vector{indexes_[1], indexes_[2]}));
  entries_.drop_entries(indexes_[1], TimePoint::max());
  EXPECT_EQ(entries_.get_start_index(), indexes_[1]);
}

TEST_F(PushedEntriesTest, UnreadEntriesBeyondTheMemoryLimitAreDropped) {
  for (size_t offset = 0; offset < 3; ++offset) {
    entries_.add_witness_indexes(std::span(indexes_).subspan(offset, 1), indexes_[offset], {});
    entries_.add_source_page({.receipts = {receipts_[offset]}, .payloads = {Bytes(12 << 20)}},
                             indexes_[offset], {});
  }
  EXPECT_EQ(entries_.get_start_index(), indexes_[0]);
}

TEST_F(PushedEntriesTest, PayloadWithAnotherDigestIsRejected) {
  const WatchAnswer answer{{receipts_[0].get_range().receipts}, indexes_[0], indexes_[0], {Bytes(3)}};
  const WatchQuery query{.member = "bank02", .includes_payloads = true};
  EXPECT_ERROR(verify_watch_answer(client_->get_context(), query, answer, {}), bad_signature,
               "another digest");
}

// Replicas of release 1.2.0 send them.
TEST_F(PushedEntriesTest, OwnEntriesAreRemovedFromAnIncomingFeed) {
  const WatchAnswer answer{{receipts_[0].get_range().receipts}, indexes_[0], indexes_[0]};
  const WatchQuery query{.member = "bank01", .is_incoming_only = true};
  EXPECT_TRUE(verify_watch_answer(client_->get_context(), query, answer, {}).receipts.empty());
}

}  // namespace
}  // namespace lemark
