#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "client/replica_tracker.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// r2 is the nearest replica, and r0 leads.
class OriginTest : public testing::Test {
 protected:
  OriginTest() {
    for (const ReplicaId replica : {0, 1}) cluster_.set_behavior(replica, {.status_delay = 40ms});
    submit_until_origin_is_nearest();
  }

  void submit_until_origin_is_nearest() {
    for (int streak = 0; streak < 20;) {
      const size_t batch_count = cluster_.get_log(2).batches.size();
      client_->submit_transfer(make_transfer(std::to_string(++transfer_count_)));
      const bool is_nearest =
          cluster_.get_context().get_tracker().find_nearest_replica(0, 0, Clock::now()) == 2;
      streak = is_nearest && cluster_.get_log(2).batches.size() > batch_count ? streak + 1 : 0;
      std::this_thread::sleep_for(10ms);
    }
  }

  size_t count_sent_copies(std::string_view reference) {
    size_t count = 0;
    for (const ReplicaId replica : {0, 1, 2}) {
      for (const SharedBatch& batch : cluster_.get_log(replica).batches)
        count += std::ranges::count(batch->items, reference,
                                    [](const BatchItem& item) { return item.fields.reference; });
    }
    return count;
  }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client({.max_batch_size = 1});
  size_t transfer_count_ = 0;
};

TEST_F(OriginTest, ReadsGoToTheNearestReplica) {
  for (int count = 0; count < 30; ++count) client_->get_balance({"bank01", "EUR"});
  EXPECT_EQ(cluster_.get_log(2).min_commit_indexes.size(), 30);
}

TEST_F(OriginTest, FailoverResendsInOrderAndTheClientReturns) {
  cluster_.set_behavior(2, {.is_silent = true});
  std::vector<std::future<Result<TransferAnswer>>> futures;
  for (const char* reference : {"a", "b", "c", "d"})
    futures.push_back(start_transfer(*client_, make_transfer(reference)));
  LogIndex previous_index = 0;
  for (auto& future : futures) {
    const auto answer = std::get<TransferAnswer>(future.get());
    EXPECT_GT(answer.id.value().index, std::exchange(previous_index, answer.id.value().index));
    EXPECT_FALSE(answer.is_replay);
  }
  cluster_.set_behavior(2, {});
  submit_until_origin_is_nearest();
}

TEST_F(OriginTest, StoppedOriginIsReplaced) {
  cluster_.stop_replica(2);
  EXPECT_TRUE(client_->submit_transfer(make_transfer("a")).receipt);
}

TEST_F(OriginTest, ClientsThatFailOverTogetherOutliveEachOther) {
  std::deque<std::unique_ptr<Client>> clients;
  while (clients.size() < 12) clients.push_back(cluster_.create_client());
  const auto submit_with_each_client = [&] {
    for (const auto& client : clients)
      client->submit_transfer(make_transfer(std::to_string(++transfer_count_)));
  };
  submit_with_each_client();
  cluster_.stop_replica(2);
  for (; !clients.empty(); clients.pop_front()) submit_with_each_client();
  EXPECT_EQ(client_->get_balance({"bank01", "EUR"}).sequence, transfer_count_);
}

TEST_F(OriginTest, OriginThatAnswersOnlyPollsIsBypassed) {
  cluster_.set_behavior(2, {.ignores_batches = true});
  EXPECT_TRUE(client_->submit_transfer(make_transfer("a")).receipt);
}

TEST_F(OriginTest, OriginThatForgesReceiptsIsBypassed) {
  cluster_.set_behavior(2, {.edit_submit_response = [](v1::SubmitResponse& response) {
                          response.mutable_receipts(0)->mutable_receipts()->mutable_leaves(0)->back() ^= 1;
                        }});
  const Receipt receipt = client_->submit_transfer(make_transfer("a")).receipt.value();
  EXPECT_NO_THROW(verify_receipt(ConfigurationHistory(cluster_.get_genesis()), receipt.format_text()));
}

TEST_F(OriginTest, StalledLedgerGetsNoRetries) {
  for (const ReplicaId replica : {0, 1, 2})
    cluster_.set_behavior(
        replica,
        {.ignores_batches = true, .status_delay = replica == 2 ? 0ms : 40ms, .reported_leader = no_replica});
  const auto client = cluster_.create_client({.timeout = 2500ms});
  EXPECT_THROW(client->submit_transfer(make_transfer("a")), Error);
  EXPECT_EQ(count_sent_copies("a"), 1);
}

TEST_F(OriginTest, IdenticalTransferInFlightIsMergedAndADifferentOneIsNot) {
  cluster_.set_leader(no_replica);
  const auto client = cluster_.create_client();
  TransferRequest transfer = make_transfer("a");
  auto first = start_transfer(*client, transfer);
  auto identical = start_transfer(*client, transfer);
  transfer.payload = "other";
  auto different = start_transfer(*client, transfer);
  cluster_.set_leader(0);
  const auto answer = std::get<TransferAnswer>(first.get());
  const auto merged_answer = std::get<TransferAnswer>(identical.get());
  EXPECT_EQ(merged_answer.id, answer.id);
  EXPECT_TRUE(merged_answer.is_replay && !answer.is_replay);
  EXPECT_TRUE(is_rejected_as_duplicate(different.get()));
  EXPECT_EQ(count_sent_copies("a"), 2);
}

TEST_F(OriginTest, MergedTransferOutlivesTheTimeoutOfTheFirstCall) {
  cluster_.set_leader(no_replica);
  const auto client = cluster_.create_client({.timeout = 3s});
  const TransferRequest transfer = make_transfer("a");
  auto first = start_transfer(*client, transfer);
  auto abandoned = start_transfer(*client, make_transfer("b"));
  std::this_thread::sleep_for(2500ms);
  auto second = start_transfer(*client, transfer);
  EXPECT_TRUE(std::holds_alternative<Error>(first.get()) && std::holds_alternative<Error>(abandoned.get()));
  cluster_.set_leader(0);
  EXPECT_FALSE(std::get<TransferAnswer>(second.get()).is_replay);
  EXPECT_EQ(count_sent_copies("b"), 0);
}

TEST_F(OriginTest, TransferWithoutCreatedAtIsMerged) {
  cluster_.set_leader(no_replica);
  const auto client = cluster_.create_client();
  std::array<std::promise<Result<TransferAnswer>>, 3> promises;
  for (auto& promise : promises) {
    client->submit_by_reference_async(make_transfer("a"), [&promise](Result<TransferAnswer> result) {
      promise.set_value(std::move(result));
    });
  }
  cluster_.set_leader(0);
  size_t original_count = 0;
  for (auto& promise : promises)
    original_count += std::get<TransferAnswer>(promise.get_future().get()).is_replay ? 0 : 1;
  EXPECT_EQ(original_count, 1);
  EXPECT_EQ(cluster_.list_batches().back()->items.size(), 1);
}

TEST_F(OriginTest, NextRequestOfAMergedTransferHasTheLatestDeadlineAndEarlierCallsKeepTheirs) {
  cluster_.set_leader(no_replica);
  const auto client = cluster_.create_client({.timeout = 4s});
  const TransferRequest transfer = make_transfer("a");
  auto first = start_transfer(*client, transfer);
  std::this_thread::sleep_for(300ms);
  auto second = start_transfer(*client, transfer);
  std::this_thread::sleep_for(3200ms);
  auto third = start_transfer(*client, transfer);
  EXPECT_TRUE(std::holds_alternative<Error>(first.get()));
  EXPECT_THAT(std::get<Error>(second.get()).what(), testing::HasSubstr("a later call still retries"));
  cluster_.set_leader(0);
  EXPECT_FALSE(std::get<TransferAnswer>(third.get()).is_replay);
}

TEST_F(OriginTest, RetryWaitsForTheRequestedDelay) {
  std::vector<TimePoint> arrival_times;
  cluster_.set_behavior(2, {.refuse_batch = [&]() -> std::optional<Error> {
                              arrival_times.push_back(Clock::now());
                              if (arrival_times.size() > 1) return std::nullopt;
                              return Error(ErrorCode::overloaded, "busy");
                            },
                            .edit_submit_response =
                                [](v1::SubmitResponse& response) {
                                  if (response.has_error()) response.mutable_error()->set_retry_delay_ms(300);
                                }});
  client_->submit_transfer(make_transfer("a"));
  cluster_.set_behavior(2, {});
  EXPECT_GE(arrival_times.at(1) - arrival_times.at(0), 300ms);
}

}  // namespace
}  // namespace lemark
