#include <latch>
#include <thread>

#include "client/replica_tracker.h"
#include "http2/status.h"
#include "rpc/conversions.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

// With two faulty replicas, one remains to answer and one to confirm.
constexpr ReplicaId replica_count = 4;

class ReadTest : public testing::Test {
 protected:
  // Without any measurement, the reads of a new context take each replica in turn.
  std::unique_ptr<Client> create_unmeasured_client() {
    const auto context = std::make_shared<ClientContext>(ConfigurationHistory(cluster_.get_genesis()));
    context->raise_commit_index(id_.index);
    context->get_tracker().record_activity(Clock::now());  // No client polls.
    return std::make_unique<Client>(context, "bank01", make_test_key("bank01"));
  }

  void expect_every_balance_read_correct() {
    const auto unmeasured_client = create_unmeasured_client();
    for (int count = 0; count < 2 * replica_count; ++count) {
      for (Client* client : {client_.get(), unmeasured_client.get()})
        EXPECT_EQ(client->get_balance({"bank01", "EUR"}).balance_minor, -100);
    }
  }

  MockCluster cluster_{replica_count};
  std::unique_ptr<Client> client_ = cluster_.create_client();
  const TransferRequest transfer_ = make_transfer("a");
  const EntryId id_ = client_->submit_transfer(transfer_).id.value();
};

TEST_F(ReadTest, MalformedQueryFailsAtOnceAndReachesNoReplica) {
  for (const std::string& text : {std::string("M\xfcller"), std::string(size_t{8} << 20, 'x')}) {
    size_t error_count = 0;
    const auto count_error = [&error_count](const auto& result) {
      EXPECT_EQ(std::get<Error>(result).get_code(), ErrorCode::invalid_argument);
      ++error_count;
    };
    client_->get_status_async({ReferenceKey{"bank01", text}}, count_error);
    client_->get_status_async({ReferenceKey{text, "a"}}, count_error);
    client_->find_original_async(text, count_error);
    client_->get_balance_async({text, "EUR"}, count_error, /*replica=*/0);
    client_->get_balance_async({"bank01", text}, count_error, /*replica=*/0);
    ASSERT_EQ(error_count, 5);
    expect_every_balance_read_correct();
  }
}

TEST_F(ReadTest, ReadsCarryTheReceiptedIndexAndReachEveryReplica) {
  for (ReplicaId replica = 0; replica < replica_count; ++replica) {
    while (cluster_.get_log(replica).min_commit_indexes.empty()) expect_every_balance_read_correct();
    EXPECT_THAT(cluster_.get_log(replica).min_commit_indexes, testing::Each(testing::Ge(id_.index)));
  }
}

TEST_F(ReadTest, ReadFailsOverFromSilentAndStoppedReplicas) {
  cluster_.set_behavior(0, {.is_silent = true});
  cluster_.stop_replica(1);
  expect_every_balance_read_correct();
}

TEST_F(ReadTest, ReadFindsTheOnlyUsableReplicaButDoesNotBelieveItAlone) {
  cluster_.set_behavior(0, {.is_silent = true});
  cluster_.stop_replica(1);
  cluster_.set_behavior(2, {.edit_read_response = [](auto& response) { response.clear_answers(); }});
  const auto unconfirming_client = cluster_.create_client({.confirms_reads = false});
  for (int count = 0; count < 2 * replica_count; ++count) {
    EXPECT_EQ(unconfirming_client->get_balance({"bank01", "EUR"}).balance_minor, -100);
    EXPECT_TRUE(client_->get_status({.key = id_, .include_receipt = true}).receipt);
  }
  const auto client = cluster_.create_client({.timeout = std::chrono::seconds(1)});
  EXPECT_ERROR(client->get_balance({"bank01", "EUR"}), unavailable, "timed out");
}

// The replica stays silent for longer than the first timeout, so the reads in its window are retried.
TEST_F(ReadTest, RetriesAddLittleLoadToASilentReplica) {
  constexpr size_t read_count = 4 * max_open_query_count;
  cluster_.set_behavior(0, {.is_silent = true});
  std::latch unanswered_reads(read_count);
  for (size_t index = 0; index < read_count; ++index) {
    client_->get_balance_async(
        {"bank01", "EUR"},
        [&](const Result<BalanceAnswer>& result) {
          EXPECT_TRUE(std::holds_alternative<BalanceAnswer>(result));
          unanswered_reads.count_down();
        },
        0);
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
  cluster_.set_behavior(0, {});
  unanswered_reads.wait();
  EXPECT_LE(cluster_.get_log(0).min_commit_indexes.size(), read_count + 2 * max_open_query_count);
}

TEST_F(ReadTest, RefusedReadsWaitInTheClient) {
  constexpr size_t read_count = 200;
  cluster_.set_behavior(
      0, {.edit_read_response = [](v1::ReadResponse& response) {
        for (auto& answer : *response.mutable_answers())
          answer.mutable_failure()->set_code(static_cast<uint32_t>(http2::StatusCode::resource_exhausted));
      }});
  const auto client = cluster_.create_client({.timeout = std::chrono::seconds(1)});
  std::latch unanswered_reads(read_count);
  for (size_t index = 0; index < read_count; ++index)
    client->get_balance_async(
        {"bank01", "EUR"}, [&](const auto&) { unanswered_reads.count_down(); }, 0);
  unanswered_reads.wait();
  EXPECT_LE(cluster_.get_log(0).min_commit_indexes.size(), 2 * read_count);
}

// Each replica answers only one query, long after the timeout of its attempt.
TEST_F(ReadTest, OverdueAttemptsStayOpenAndConfirmEachOther) {
  for (ReplicaId replica = 0; replica < replica_count; ++replica) {
    cluster_.set_behavior(replica, {.read_delay = std::chrono::seconds(3),
                                    .edit_read_response = [is_first = true](auto& response) mutable {
                                      if (!std::exchange(is_first, false)) response.clear_answers();
                                    }});
  }
  EXPECT_EQ(client_->get_balance({"bank01", "EUR"}).balance_minor, -100);
}

TEST_F(ReadTest, SecondReplicaIsAskedBeforeTheFirstAnswers) {
  constexpr Duration read_delay = std::chrono::milliseconds(50);
  const auto query_interval = std::make_shared<std::atomic<Clock::duration>>();
  const auto record_query = [query_interval, last_time = std::make_shared<TimePoint>()](auto& /*response*/) {
    const TimePoint now = Clock::now();
    *query_interval = now - std::exchange(*last_time, now);
  };
  for (ReplicaId replica = 0; replica < replica_count; ++replica)
    cluster_.set_behavior(replica, {.read_delay = read_delay, .edit_read_response = record_query});
  // A busy machine can separate the queries of some reads.
  const auto has_concurrent_queries = [&](const auto& run_read) {
    for (int count = 0; count < 100; ++count) {
      run_read();
      if (query_interval->load() < read_delay) return true;
    }
    return false;
  };
  EXPECT_TRUE(has_concurrent_queries([&] { client_->get_balance({"bank01", "EUR"}); }));
  EXPECT_TRUE(has_concurrent_queries([&] { client_->get_status({.key = id_}); }));
}

TEST_F(ReadTest, StaleAnswerIsRejected) {
  cluster_.set_behavior(
      1, {.edit_balance_response = [](v1::GetBalanceResponse& response) { response.Clear(); }});
  expect_every_balance_read_correct();
}

TEST_F(ReadTest, MissingAnswerAndAnswerOfAnotherKindAreRejected) {
  cluster_.set_behavior(0, {.edit_read_response = [](auto& response) { response.clear_answers(); }});
  cluster_.set_behavior(
      1, {.edit_read_response = [](auto& response) { response.mutable_answers(0)->mutable_status(); }});
  expect_every_balance_read_correct();
}

TEST_F(ReadTest, ConcurrentReadsEachGetTheirOwnAnswer) {
  constexpr size_t read_count = 3 * max_read_query_count;
  const std::array<std::string, 3> accounts = {"bank01", "bank02", "bank01/none"};
  std::vector<std::optional<int64_t>> balances(read_count);
  std::latch unanswered_reads(read_count);
  for (size_t index = 0; index < read_count; ++index) {
    client_->get_balance_async({accounts[index % 3], "EUR"}, [&, index](const Result<BalanceAnswer>& result) {
      if (const auto* answer = std::get_if<BalanceAnswer>(&result)) balances[index] = answer->balance_minor;
      unanswered_reads.count_down();
    });
  }
  unanswered_reads.wait();
  client_.reset();
  const std::array<std::optional<int64_t>, 3> expected_balances = {-100, 100, std::nullopt};
  for (size_t index = 0; index < read_count; ++index)
    ASSERT_EQ(balances[index], expected_balances[index % 3]);
}

TEST_F(ReadTest, ConcurrentReadsOfOneAccountShareAConfirmation) {
  constexpr size_t read_count = 1000;
  for (ReplicaId replica = 0; replica < replica_count; ++replica)
    cluster_.set_behavior(replica, {.is_silent = true});
  std::latch unanswered_reads(read_count);
  for (size_t index = 0; index < read_count; ++index) {
    client_->get_balance_async({"bank01", "EUR"}, [&](const Result<BalanceAnswer>& result) {
      EXPECT_TRUE(std::holds_alternative<BalanceAnswer>(result));
      unanswered_reads.count_down();
    });
  }
  for (ReplicaId replica = 0; replica < replica_count; ++replica) cluster_.set_behavior(replica, {});
  unanswered_reads.wait();
  client_.reset();
  size_t query_count = 0;
  for (ReplicaId replica = 0; replica < replica_count; ++replica)
    query_count += cluster_.get_log(replica).min_commit_indexes.size();
  EXPECT_LT(query_count, read_count / 10);
}

// The account moves after the first answer, and during each comparison, by more than the pages show.
TEST_F(ReadTest, FailedComparisonIsFollowedByTwoNewBalances) {
  const auto sequence = std::make_shared<uint64_t>(1);
  const auto set_sequence = [sequence](v1::GetBalanceResponse& response) {
    response.set_sequence(*sequence == 1 ? (*sequence)++ : *sequence);
  };
  for (ReplicaId replica = 0; replica < replica_count; ++replica) {
    cluster_.set_behavior(replica,
                          {.edit_balance_response = set_sequence, .on_watch = [sequence] { ++*sequence; }});
  }
  EXPECT_GT(client_->get_balance({"bank01", "EUR"}).sequence, 2);
}

// The first answer precedes the second transfer.
TEST_F(ReadTest, BalanceOfABusyAccountIsConfirmedWithoutReceipts) {
  const LogIndex older_index = client_->get_balance({"bank01", "EUR"}).commit_index;
  client_->submit_transfer(make_transfer("b"));
  const auto answer_count = std::make_shared<int>(0);
  const auto page_count = std::make_shared<std::atomic<int>>(0);
  const auto revert_first_answer = [=](v1::GetBalanceResponse& response) {
    if (++*answer_count == 1)
      response = to_proto(BalanceAnswer{-100, response.debit_cap_minor(), 1, older_index});
  };
  for (ReplicaId replica = 0; replica < replica_count; ++replica) {
    cluster_.set_behavior(replica,
                          {.edit_balance_response = revert_first_answer, .on_watch = [=] { ++*page_count; }});
  }
  const BalanceAnswer answer = create_unmeasured_client()->get_balance({"bank01", "EUR"});
  EXPECT_EQ(answer.balance_minor, -200);
  EXPECT_FALSE(answer.earlier);
  EXPECT_EQ(*page_count, 0);
}

TEST_F(ReadTest, ForgedNewerBalanceIsNotConfirmed) {
  const auto forge_answer = [](v1::GetBalanceResponse& response) {
    response =
        to_proto(BalanceAnswer{-1, response.debit_cap_minor(), 2, response.commit_index() + 1, {{-1, 2}}});
  };
  for (const ReplicaId replica : {0, 2, 3}) cluster_.set_behavior(replica, {.on_watch = [] {}});
  cluster_.set_behavior(1, {.edit_balance_response = forge_answer, .on_watch = [] {}});
  while (cluster_.get_log(1).min_commit_indexes.size() < 4)
    ASSERT_EQ(client_->get_balance({"bank01", "EUR"}).balance_minor, -100);
  // A failed pair is not asked again while other voters remain.
  const auto unmeasured_client = create_unmeasured_client();
  for (int count = 0; count < 2 * replica_count; ++count) {
    const size_t forged_count = cluster_.get_log(1).min_commit_indexes.size();
    ASSERT_EQ(unmeasured_client->get_balance({"bank01", "EUR"}).balance_minor, -100);
    ASSERT_LE(cluster_.get_log(1).min_commit_indexes.size() - forged_count, 2 * replica_count);
  }
}

TEST_F(ReadTest, PayloadIsNotLostWithoutASignedRange) {
  TransferRequest transfer = make_transfer("invoice");
  transfer.payload = "text";
  const LogIndex index = client_->submit_transfer(transfer).id.value().index;
  for (ReplicaId replica = 0; replica < replica_count; ++replica)
    cluster_.set_behavior(replica, {.lost_payload_index = index});
  EXPECT_ERROR(client_->read_transfers({.member = "bank01", .cursor = 0, .includes_payloads = true}),
               unavailable, "were lost in a disaster recovery");
}

TEST_F(ReadTest, SelectedReplicaIsTheOnlyOneAsked) {
  cluster_.stop_replica(1);
  const auto client = cluster_.create_client({.timeout = std::chrono::milliseconds(100)});
  EXPECT_ERROR(client->get_balance({"bank01", "EUR"}, 1), unavailable, "last failure: r1");
  EXPECT_ERROR(client->get_balance({"bank01", "EUR"}, 9), invalid_argument, "no replica r9");
  EXPECT_ERROR(client_->get_balance({"bank01/none", "EUR"}, 2), not_found, "r2: no such account");
  EXPECT_THAT(cluster_.get_log(0).min_commit_indexes, testing::IsEmpty());
}

TEST_F(ReadTest, InvalidAndExpiredNeedASecondReplica) {
  const auto claim_status = [&](v1::GetStatusResponse::Status status) {
    cluster_.set_behavior(
        1, {.edit_status_response = [status](auto& response) { response.set_status(status); }});
  };
  claim_status(v1::GetStatusResponse::INVALID);
  EXPECT_EQ(client_->get_status({.key = id_}, 1).status, TransferStatus::committed);
  EXPECT_EQ(client_->get_status({.key = EntryId{7, id_.index}}, 1).status, TransferStatus::invalid);
  claim_status(v1::GetStatusResponse::EXPIRED);
  EXPECT_EQ(client_->get_status({.key = ReferenceKey{"bank01", "a"}}, 1).status, TransferStatus::committed);
  EXPECT_EQ(client_->get_status({.key = ReferenceKey{"bank01", "b", 1}}, 1).status, TransferStatus::expired);
}

TEST_F(ReadTest, ReceiptOfAnotherTransferIsRejected) {
  v1::GetStatusResponse other_response;
  cluster_.set_behavior(1, {.edit_status_response = [&](auto& response) { other_response = response; }});
  client_->get_status({.key = id_, .include_receipt = true}, 1);
  cluster_.set_behavior(1, {.edit_status_response = [&](auto& response) { response = other_response; }});
  client_ = create_unmeasured_client();
  for (int count = 0; count < 2 * replica_count; ++count) {
    EXPECT_EQ(client_->get_status({.key = ReferenceKey{"bank01", "b"}, .include_receipt = true}).status,
              TransferStatus::unknown);
  }
}

TEST_F(ReadTest, CreatedAtOfAPendingTransferIsReusedOnceItCommits) {
  int pending_answer_count = 3;
  for (ReplicaId replica = 0; replica < replica_count; ++replica) {
    cluster_.set_behavior(replica, {.edit_status_response = [&](v1::GetStatusResponse& response) {
                            if (pending_answer_count-- > 0)
                              response.set_status(v1::GetStatusResponse::PENDING);
                          }});
  }
  EXPECT_EQ(client_->resolve_created_at("a"), transfer_.created_at);
  EXPECT_GT(client_->resolve_created_at("new"), transfer_.created_at);
}

}  // namespace
}  // namespace lemark
