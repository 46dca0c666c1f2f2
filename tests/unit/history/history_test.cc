#include <random>
#include <thread>

#include "testing/error_matchers.h"
#include "testing/test_batch.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_large_chain() {
  static const TestChain chain(70, 300);
  return chain;
}

// The parameters are segment_entry_count, and whether closed segments are sealed.
class HistoryReadTest : public testing::TestWithParam<std::tuple<uint64_t, bool>> {
 protected:
  HistoryReadTest() {
    replica_.commit_from(1);
    if (std::get<1>(GetParam())) replica_.seal_segments();
  }

  const TestChain& chain_ = get_large_chain();
  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, chain_, std::get<0>(GetParam())};
  const History& history_ = *replica_.history;
  std::mt19937_64 random_{1};
};

INSTANTIATE_TEST_SUITE_P(SegmentSizes, HistoryReadTest,
                         testing::Combine(testing::Values(16, 1000, 9000), testing::Bool()));

TEST_P(HistoryReadTest, FindsReferencesAndPayloads) { replica_.expect_complete_history(193); }

TEST_P(HistoryReadTest, ReturnsReceiptsForEveryEntry) {
  for (LogIndex index = 1; index <= chain_.get_last_index();) {
    const ReceiptRange receipts = history_.read_receipts(index, 1 + random_() % 200);
    ASSERT_EQ(receipts.first_index, index);
    verify_receipt_range(receipts);
    verify_commit_certificate(chain_.genesis, *receipts.certificate);
    for (size_t offset = 0; offset < receipts.leaves.size(); ++offset) {
      ASSERT_EQ(to_bytes(receipts.leaves.get_leaf(offset)), chain_.leaves[index++]);
    }
  }
  EXPECT_ERROR(history_.read_receipts(chain_.get_last_index() + 1, 1), unavailable, "history");
  EXPECT_ERROR(history_.read_transfer(chain_.get_last_index()), not_found, "not a transfer");
}

TEST_P(HistoryReadTest, ProvesConsistencyBetweenAnySizes) {
  for (int round = 0; round < 200; ++round) {
    const uint64_t new_size = 1 + random_() % chain_.leaves.size();
    const uint64_t old_size = round == 0 ? 1 : 1 + random_() % new_size;
    ASSERT_EQ(build_consistency_proof(history_.open_node_reader(), old_size, new_size),
              build_consistency_proof(chain_.ledger.get_tree().get_node_reader(), old_size, new_size));
  }
}

TEST_P(HistoryReadTest, NarrowsTheSearchByTimeAndDigest) {
  ReferenceSearch search = make_search(500);
  search.created_at = {test_time + 500, test_time + 500};
  const auto receipt = history_.find_reference(search);
  ASSERT_TRUE(receipt);
  search.transfer_digest =
      compute_transfer_digest(std::get<TransferBody>(parse_leaf(receipt->leaves.get_leaf(0)).body).fields);
  EXPECT_TRUE(history_.find_reference(search));
  search.transfer_digest = Digest{};
  EXPECT_FALSE(history_.find_reference(search));
  EXPECT_FALSE(history_.find_reference({"bank01", "r500", {test_time + 501, UINT64_MAX}}));
}

TEST_P(HistoryReadTest, KeyTableNamesTheBlocksOfAnAccount) {
  for (size_t number = 0; number < chain_.transfer_indexes.size(); number += 10) {
    const LogIndex index = chain_.transfer_indexes[number];
    const auto segment = history_.open_segment(index);
    ASSERT_TRUE(std::ranges::any_of(segment->find_key_ranges(compute_account_key("bank03", "EUR")),
                                    [&](IndexRange range) { return range.contains_index(index); }));
    ASSERT_THAT(segment->find_key_ranges(compute_account_key("bank03", "USD")), testing::IsEmpty());
  }
}

TEST(HistoryTest, ReadsWhileAnotherThreadAppendsAndSeals) {
  const TestChain& chain = get_large_chain();
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 1000);
  const std::jthread reader([&](const std::stop_token& stop) {
    for (uint64_t round = 0; !stop.stop_requested(); ++round) {
      const LogIndex last_index = replica.history->get_last_index();
      const size_t number = round * 7919 % chain.transfer_indexes.size();
      if (chain.transfer_indexes[number] > last_index) continue;
      verify_receipt_range(replica.history->read_receipts(last_index, 1));
      ASSERT_TRUE(replica.history->find_reference(make_search(number)));
    }
  });
  replica.commit_from(1);
  replica.seal_segments();
}

// Whatever byte the host edits, an answer is right or the history is unavailable.
TEST(HistoryTest, NeverServesOrHidesEditedData) {
  const TestChain chain(6, 8);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 16);
  replica.commit_from(1);
  replica.seal_segments();
  size_t refused_count = 0;
  for (const auto& path : replica.list_files("/data/history", "")) {
    for (uint64_t offset = 0, size = read_file(file_system, path).size(); offset < size; offset += 13) {
      file_system.corrupt_byte(path, offset);
      replica.restart();
      replica.commit_from(1 + replica.last_logged_index);
      try {
        replica.expect_complete_history(4);
      } catch (const Error& error) {
        ASSERT_EQ(error.get_code(), ErrorCode::unavailable) << error.what();
        ++refused_count;
      }
      file_system.corrupt_byte(path, offset);
    }
  }
  EXPECT_GT(refused_count, 40);
}

TEST(HistoryTest, IgnoresTheCatalogOfAnotherReplica) {
  const TestChain chain(6, 8);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 16);
  replica.commit_from(1);
  replica.seal_segments();
  const History other(file_system, "/data/history", {}, chain.genesis, SigningKey(KeySeed{}), *replica.log);
  EXPECT_EQ(other.get_last_index(), 0);
}

}  // namespace
}  // namespace lemark
