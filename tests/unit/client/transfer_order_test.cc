#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "client/expiry_horizon.h"
#include "testing/test_genesis.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;
using Results = std::vector<Result<TransferAnswer>>;

constexpr size_t account_count = 5;

class FailingSigner : public ExternalSigner {
 public:
  PublicKey get_public_key() override { return key_.get_public_key(); }
  Signature sign_message(ByteView message) override {
    if (signatures_until_failure-- == 0) throw std::runtime_error("the token is removed");
    return key_.sign_message(message);
  }

  std::atomic<int64_t> signatures_until_failure = -1;

 private:
  const SigningKey key_ = make_test_key("bank01");
};

std::string format_account(size_t index) { return fmt::format("bank01/step{}", index % account_count); }

// One amount circulates, so a transfer that passes its predecessor gets AM04.
std::vector<TransferRequest> generate_chain(size_t count) {
  std::vector<TransferRequest> transfers;
  for (size_t index = 0; index < count; ++index) {
    TransferRequest& transfer = transfers.emplace_back(make_transfer(fmt::format("chain{}", index)));
    if (index > 0) transfer.debtor_account = format_account(index - 1);
    transfer.creditor_account = format_account(index);
  }
  return transfers;
}

void expect_settled_in_order(const Results& results) {
  LogIndex previous_index = 0;
  for (const Result<TransferAnswer>& result : results) {
    ASSERT_EQ(result.index(), 0) << std::get<Error>(result).what();
    const Receipt& receipt = std::get<TransferAnswer>(result).receipt.value();
    ASSERT_EQ(receipt.get_transfer().result.outcome, Outcome::settled)
        << receipt.get_transfer().fields.reference;
    ASSERT_GT(receipt.get_index(), std::exchange(previous_index, receipt.get_index()));
  }
}

size_t count_errors(const Results& results) {
  return std::ranges::count_if(results,
                               [](const auto& result) { return std::holds_alternative<Error>(result); });
}

class TransferOrderTest : public testing::TestWithParam<uint64_t> {
 protected:
  TransferOrderTest() {
    cluster_.set_nearest_replica(0);
    for (size_t index = 0; index < account_count; ++index) {
      client_->submit_transfer({.operation = Operation::open_account,
                                .reference = format_account(index),
                                .created_at = get_current_timestamp(),
                                .debtor_account = format_account(index),
                                .currency = "EUR"});
    }
    for (ReplicaId replica = 0; replica < 3; ++replica) {
      cluster_.set_behavior(replica, {.refuse_batch = [this] {
                              return is_refusing_ ? std::optional(Error(refusal_code_, "try again"))
                                                  : std::nullopt;
                            }});
    }
  }

  size_t draw_number(size_t first, size_t last) { return first + random_() % (last - first + 1); }

  // Submits the transfers from `late_index` on after `delay`. The first error ends the refusals.
  Results submit_chain(Client& client, const std::vector<TransferRequest>& transfers, size_t late_index,
                       Duration delay) {
    TransferChain chain;
    std::vector<std::future<Result<TransferAnswer>>> futures;
    for (size_t index = 0; index < transfers.size(); ++index) {
      if (index == late_index) std::this_thread::sleep_for(delay);
      const auto promise = std::make_shared<std::promise<Result<TransferAnswer>>>();
      futures.push_back(promise->get_future());
      const auto callback = [this, promise](Result<TransferAnswer> result) {
        if (std::holds_alternative<Error>(result)) is_refusing_ = false;
        promise->set_value(std::move(result));
      };
      client.submit_transfer_async(transfers[index], callback, chain.create_link());
    }
    Results results;
    for (auto& future : futures) results.push_back(future.get());
    return results;
  }

  std::atomic<bool> is_refusing_ = false;
  std::atomic<ErrorCode> refusal_code_ = ErrorCode::unavailable;
  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::mt19937_64 random_{GetParam()};
};

TEST_P(TransferOrderTest, RerunCompletesAListAfterAFailedSignature) {
  const auto signer = std::make_shared<FailingSigner>();
  const auto client =
      cluster_.create_client({.max_batch_size = draw_number(1, 8)}, "bank01", SigningKey(signer));
  const std::vector<TransferRequest> transfers = generate_chain(draw_number(100, 200));
  signer->signatures_until_failure = static_cast<int64_t>(draw_number(0, 10));
  EXPECT_GT(count_errors(client->submit_transfers(transfers)), 0);
  expect_settled_in_order(client->submit_transfers(transfers));
}

TEST_P(TransferOrderTest, RerunCompletesAChainAfterTheTimeoutOfItsFirstTransfers) {
  const auto client = cluster_.create_client({.timeout = 1s, .max_batch_size = draw_number(1, 8)});
  const std::vector<TransferRequest> transfers = generate_chain(draw_number(30, 60));
  if (GetParam() % 2 == 0) refusal_code_ = ErrorCode::overloaded;
  is_refusing_ = true;
  const Duration delay = std::chrono::milliseconds(draw_number(400, 700));
  EXPECT_EQ(count_errors(submit_chain(*client, transfers, draw_number(1, 20), delay)), transfers.size());
  expect_settled_in_order(client_->submit_transfers(transfers));
}

TEST_P(TransferOrderTest, RerunCompletesAChainThatHasExceededTheQueue) {
  const auto client = cluster_.create_client({.max_queue_bytes = draw_number(1000, 3000)});
  const std::vector<TransferRequest> transfers = generate_chain(draw_number(40, 80));
  is_refusing_ = true;
  EXPECT_GT(count_errors(submit_chain(*client, transfers, draw_number(25, 35), 300ms)), 0);
  expect_settled_in_order(client_->submit_transfers(transfers));
}

// With odd seeds, the funding is still in the queue at its first call's timeout.
TEST_P(TransferOrderTest, RepeatedFundingKeepsItsPositionAfterTheFirstCallHasTimedOut) {
  const auto client = cluster_.create_client(
      {.timeout = 4s, .max_batch_size = 1, .max_in_flight_bytes = GetParam() % 2 == 0 ? size_t{1} << 20 : 1});
  const std::vector<TransferRequest> transfers = generate_chain(3);
  is_refusing_ = true;
  auto predecessor = start_transfer(*client, make_transfer("predecessor"));
  auto first_call = start_transfer(*client, transfers.front());
  std::this_thread::sleep_for(3s);
  std::vector<std::future<Result<TransferAnswer>>> calls;
  calls.reserve(transfers.size());
  for (const TransferRequest& transfer : transfers) calls.push_back(start_transfer(*client, transfer));
  EXPECT_EQ(count_errors({predecessor.get(), first_call.get()}), 2);
  is_refusing_ = false;
  for (auto& call : calls) call.wait();
  expect_settled_in_order(client_->submit_transfers(transfers));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TransferOrderTest, testing::Range<uint64_t>(0, 4));

TEST(ExpiryHorizonTest, NewClientWithAnOutdatedWindowSignsThePositionOfAnOldBatch) {
  MockCluster cluster;
  Configuration genesis = cluster.get_genesis();
  genesis.duplicate_window_seconds = 1;
  Client client(std::make_shared<ClientContext>(ConfigurationHistory(genesis)), "bank01",
                make_test_key("bank01"));
  TransferRequest transfer = make_transfer("old");
  transfer.created_at -= Duration(20s).count();
  expect_settled_in_order({client.submit_transfer(transfer)});
  EXPECT_TRUE(cluster.list_batches().at(0)->stream.has_value());
}

TEST(ExpiryHorizonTest, OnlyAReceiptOfTheLatestConfigurationProvesAnExpiry) {
  MockCluster cluster;
  const Receipt receipt = cluster.create_client()->submit_transfer(make_transfer("a")).receipt.value();
  Configuration configuration = cluster.get_genesis();
  const Duration window = std::chrono::seconds(configuration.duplicate_window_seconds);
  const Timestamp window_start = receipt.get_leaf().ledger_time - window.count();
  ExpiryHorizon horizon;
  EXPECT_FALSE(horizon.has_expired(1, configuration));
  horizon.record_receipt(receipt);
  EXPECT_TRUE(horizon.has_expired(1, configuration));
  EXPECT_FALSE(horizon.has_expired(window_start, configuration));
  ++configuration.number;
  EXPECT_FALSE(horizon.has_expired(1, configuration));
}

}  // namespace
}  // namespace lemark
