#include "client/stream_order.h"

#include <random>
#include <thread>

#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;
using Reason = v1::SubmitResponse::SkippedTransfer;

// A bad replica executes any attempt at any time, and fails any attempt. Some batches create no entry.
TEST(StreamOrderTest, NoSignedAttemptOvertakesAnEarlierBatch) {
  size_t executed_count = 0;
  for (uint32_t seed = 1; seed <= 2000; ++seed) {
    std::mt19937 generator(seed);
    StreamOrder order(1);
    std::vector<std::pair<uint64_t, StreamPosition>> attempts;
    std::set<uint64_t> unexecuted_ids;
    std::set<uint64_t> executed_ids;
    uint64_t last_id = 0;
    uint64_t last_sequence = 0;
    for (int step = 0; step < 200; ++step) {
      if (order.accepts_new_batch() && (attempts.empty() || generator() % 8 == 0)) {
        order.add_waiting_batch(++last_id);
        if (generator() % 4 != 0) unexecuted_ids.insert(last_id);
      }
      if (const auto id = order.find_next_batch()) attempts.emplace_back(*id, order.assign_position(*id));
      const auto [id, position] = attempts[generator() % attempts.size()];
      const bool is_in_order = position.follows_previous ? last_sequence + 1 == position.sequence
                                                         : last_sequence < position.sequence;
      if (generator() % 8 == 0) {
        if (order.contains_batch(id)) order.add_waiting_batch(id);
      } else if (!unexecuted_ids.contains(id)) {
        if (is_in_order) last_sequence = position.sequence;
        executed_ids.contains(id) ? static_cast<void>(order.remove_executed_batches(id))
                                  : order.remove_batch(id);
      } else if (is_in_order) {
        ASSERT_EQ(id, *unexecuted_ids.begin()) << "seed " << seed;
        executed_ids.insert(unexecuted_ids.extract(id));
        last_sequence = position.sequence;
        ++executed_count;
      }
    }
  }
  EXPECT_GT(executed_count, 10'000);
}

class SignedStreamTest : public testing::Test {
 protected:
  SignedStreamTest() { cluster_.set_nearest_replica(0); }

  static std::vector<TransferRequest> make_payments(size_t count) {
    std::vector<TransferRequest> transfers;
    while (transfers.size() < count)
      transfers.push_back(make_transfer(fmt::format("0a1b2c3d-0000-4000-8000-{:012}", transfers.size())));
    return transfers;
  }

  // Each transfer has a batch of its own.
  void expect_ordered_entries(const std::vector<TransferRequest>& transfers, size_t expected_count) {
    std::vector<LogIndex> indexes;
    for (const auto& result : cluster_.create_client({.max_batch_size = 1})->submit_transfers(transfers)) {
      const auto& answer = std::get<TransferAnswer>(result);
      if (!answer.is_replay) indexes.push_back(answer.receipt.value().get_index());
    }
    EXPECT_EQ(indexes.size(), expected_count);
    EXPECT_TRUE(std::ranges::is_sorted(indexes));
  }

  // The origin does not execute its third batch, and passes the refusal to `edit_refusal`.
  void refuse_third_batch(const std::function<void(v1::SubmitResponse&)>& edit_refusal) {
    const auto refuse_batch = [count = 0]() mutable {
      return ++count == 3 ? std::optional(Error(ErrorCode::overloaded, "busy")) : std::nullopt;
    };
    const auto edit_response = [edit_refusal](v1::SubmitResponse& response) {
      if (response.has_error()) edit_refusal(response);
    };
    cluster_.set_behavior(0, {.refuse_batch = refuse_batch, .edit_submit_response = edit_response});
  }

  MockCluster cluster_;
};

TEST_F(SignedStreamTest, NewPaymentsTakeOneAttemptAndNoRead) {
  expect_ordered_entries(make_payments(20), 20);
  EXPECT_FALSE(cluster_.create_client()->submit_by_reference(make_transfer(" padded ")).is_replay);
  std::set<Digest> commitments;
  for (const SharedBatch& batch : cluster_.list_batches()) commitments.insert(batch->signature_commitment);
  EXPECT_EQ(commitments.size(), 21);
  for (const ReplicaId replica : {0, 1, 2})
    EXPECT_THAT(cluster_.get_log(replica).min_commit_indexes, testing::IsEmpty());
}

TEST_F(SignedStreamTest, RefusedBatchIsNotOvertaken) {
  refuse_third_batch([](v1::SubmitResponse&) {});
  expect_ordered_entries(make_payments(40), 40);
  EXPECT_LE(cluster_.list_batches().size(), 2 * 40);
}

TEST_F(SignedStreamTest, RefusedBatchesAreResentUnchangedAndInOrder) {
  constexpr size_t batch_count = 6;
  cluster_.set_leader(no_replica);
  const auto refuse_batch = [&, count = size_t{0}]() mutable {
    return ++count <= batch_count ? std::optional(Error(ErrorCode::overloaded, "busy")) : std::nullopt;
  };
  for (const ReplicaId replica : {0, 1, 2}) cluster_.set_behavior(replica, {.refuse_batch = refuse_batch});
  const auto client = cluster_.create_client({.max_batch_size = 1});
  std::vector<std::future<Result<TransferAnswer>>> futures;
  for (const TransferRequest& transfer : make_payments(batch_count))
    futures.push_back(start_transfer(*client, transfer));
  cluster_.set_leader(0);
  uint64_t sequence = 0;
  for (auto& future : futures)
    EXPECT_EQ(std::get<TransferAnswer>(future.get()).receipt->get_transfer().result.debtor_sequence,
              ++sequence);
  std::set<Digest> commitments;
  for (const SharedBatch& batch : cluster_.list_batches()) commitments.insert(batch->signature_commitment);
  EXPECT_EQ(commitments.size(), batch_count);
}

TEST_F(SignedStreamTest, FalselyExpiredBatchIsNotOvertaken) {
  refuse_third_batch([](v1::SubmitResponse& response) {
    response.clear_error();
    response.add_expired_offsets(0);
  });
  expect_ordered_entries(make_payments(10), 10);
}

class FalseSkipTest : public SignedStreamTest, public testing::WithParamInterface<Reason::Reason> {};

TEST_P(FalseSkipTest, BatchIsNotOvertaken) {
  refuse_third_batch([](v1::SubmitResponse& response) {
    response.clear_error();
    response.add_skipped_transfers()->set_reason(GetParam());
  });
  expect_ordered_entries(make_payments(10), 10);
}

INSTANTIATE_TEST_SUITE_P(Reasons, FalseSkipTest,
                         testing::Values(Reason::REFERENCE_USED, Reason::SEARCH_REQUIRED,
                                         Reason::OUT_OF_ORDER));

TEST_F(SignedStreamTest, ReplaysBetweenNewPaymentsCostNoFurtherAttempt) {
  const auto transfers = make_payments(60);
  const auto client = cluster_.create_client();
  for (size_t index = 0; index < transfers.size(); index += 2) client->submit_transfer(transfers[index]);
  expect_ordered_entries(transfers, 30);
  EXPECT_EQ(cluster_.list_batches().size(), 30 + 60);
}

TEST_F(SignedStreamTest, BatchesAfterAReplayTakeOneAttempt) {
  const auto transfers = make_payments(20);
  cluster_.create_client()->submit_transfer(transfers.front());
  expect_ordered_entries(transfers, 19);
  EXPECT_EQ(cluster_.list_batches().size(), 1 + 20);
}

TEST_F(SignedStreamTest, OriginCannotRemoveTheOrderByReportingAnOldFormatVersion) {
  cluster_.set_behavior(0, {.reported_format_version = guarded_format_version});
  expect_ordered_entries({make_transfer("a"), make_transfer("b")}, 2);
  for (const SharedBatch& batch : cluster_.list_batches()) EXPECT_TRUE(batch->stream);
}

// In version 2, the origin would refuse it for as long as its reference has a use in another spelling.
TEST_F(SignedStreamTest, UncheckedBatchOutsideTheStreamHasVersion4) {
  TransferRequest transfer = make_transfer("old");
  transfer.created_at = 1;
  const auto client = cluster_.create_client();
  client->submit_transfer(make_transfer("proves the ledger time"));
  client->submit_transfer(transfer);
  const SharedBatch batch = cluster_.list_batches().back();
  EXPECT_FALSE(batch->stream);
  EXPECT_EQ(batch->get_version(), format_version_4);
}

TEST_F(SignedStreamTest, CheckedTransferWaitsForFormatVersion4) {
  cluster_.set_format_version(guarded_format_version);
  const auto client = cluster_.create_client();
  EXPECT_TRUE(client->submit_transfer(make_transfer("plain")).receipt);
  auto future = start_transfer(*client, make_payments(1).front());
  EXPECT_ERROR(cluster_.create_client({.timeout = 1s})->submit_by_reference(make_transfer("a")), unavailable,
               "has not activated format version 4");
  EXPECT_EQ(cluster_.list_batches().size(), 1);
  cluster_.set_format_version(format_version_4);
  EXPECT_TRUE(std::get<TransferAnswer>(future.get()).receipt);
}

TEST(LostBatchTest, SuccessorsAreOutdatedUntilTheyHaveNewPositions) {
  StreamOrder order(1);
  for (const uint64_t batch_id : {1, 2, 3}) {
    order.add_waiting_batch(batch_id);
    order.assign_position(batch_id);
  }
  order.record_lost_batch(1);
  order.remove_batch(1);
  EXPECT_TRUE(order.follows_failed_attempt(2) && order.follows_failed_attempt(3));
  order.add_waiting_batch(2);
  EXPECT_FALSE(order.assign_position(2).follows_previous);
  EXPECT_FALSE(order.follows_failed_attempt(2));
  EXPECT_TRUE(order.follows_failed_attempt(3));
}

}  // namespace
}  // namespace lemark
