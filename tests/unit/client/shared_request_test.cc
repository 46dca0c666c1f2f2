#include <gmock/gmock.h>

#include <thread>

#include "client/abandoned_requests.h"
#include "client/copy_delay.h"
#include "client/status_polls.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// Until resume_ledger, the only replica refuses every stream, so that transfers wait in their clients.
class SharedRequestTest : public testing::Test {
 protected:
  SharedRequestTest() { cluster_.set_leader(no_replica); }

  void resume_ledger() { cluster_.set_leader(0); }

  std::vector<std::string> list_sent_references() {
    std::vector<std::string> references;
    for (const SharedBatch& batch : cluster_.list_batches()) {
      for (const BatchItem& item : batch->items) references.emplace_back(item.fields.reference);
    }
    return references;
  }

  static std::future<Result<TransferAnswer>> start_poll(Client& client, const TransferRequest& transfer) {
    auto promise = std::make_shared<std::promise<Result<TransferAnswer>>>();
    client.get_status_async(
        {.key = ReferenceKey{"bank01", transfer.reference, transfer.created_at}, .include_receipt = true},
        [promise](Result<TransferAnswer> result) { promise->set_value(std::move(result)); });
    return promise->get_future();
  }

  static TransferAnswer get_answer(std::future<Result<TransferAnswer>>& future) {
    return std::get<TransferAnswer>(future.get());
  }

  MockCluster cluster_{1};
  const TransferRequest transfer_ = make_transfer("a");
  std::unique_ptr<Client> first_client_ = cluster_.create_client();
  std::unique_ptr<Client> second_client_ = cluster_.create_client();
};

TEST_F(SharedRequestTest, CopyOfAnotherClientIsNotSentAndPrecedesItsSuccessor) {
  auto original = start_transfer(*first_client_, transfer_);
  auto predecessor = start_transfer(*second_client_, make_transfer("b"));
  auto copy = start_transfer(*second_client_, transfer_);
  auto successor = start_transfer(*second_client_, make_transfer("c"));
  resume_ledger();
  const TransferAnswer original_answer = get_answer(original);
  const TransferAnswer copy_answer = get_answer(copy);
  EXPECT_EQ(original_answer.id, copy_answer.id);
  EXPECT_NE(original_answer.is_replay, copy_answer.is_replay);
  const TransferAnswer successor_answer = get_answer(successor);
  EXPECT_LT(copy_answer.id, successor_answer.id);
  EXPECT_LT(get_answer(predecessor).id, successor_answer.id);
  EXPECT_THAT(list_sent_references(), testing::UnorderedElementsAre("a", "b", "c"));
}

TEST_F(SharedRequestTest, BacklogWithCopiesOnEveryClientKeepsTheOrderOfEach) {
  constexpr size_t transfer_count = 300;
  const auto third_client = cluster_.create_client({.max_batch_size = 1});
  std::vector<std::future<Result<TransferAnswer>>> originals;
  std::map<Client*, std::vector<std::future<Result<TransferAnswer>>>> calls;
  for (size_t index = 0; index < transfer_count; ++index) {
    const TransferRequest transfer = make_transfer(fmt::format("original-{}", index));
    originals.push_back(start_transfer(*first_client_, transfer));
    for (Client* client : {second_client_.get(), third_client.get()}) {
      calls[client].push_back(start_transfer(*client, transfer));
      calls[client].push_back(
          start_transfer(*client, make_transfer(fmt::format("{}-{}", fmt::ptr(client), index))));
    }
  }
  resume_ledger();
  std::vector<TransferAnswer> original_answers;
  std::ranges::transform(originals, std::back_inserter(original_answers), get_answer);
  for (auto& [client, futures] : calls) {
    LogIndex max_index = 0;
    for (size_t index = 0; index < transfer_count; ++index) {
      const LogIndex copy_index = get_answer(futures[2 * index]).id.value().index;
      EXPECT_EQ(copy_index, original_answers[index].id.value().index);
      const LogIndex successor_index = get_answer(futures[2 * index + 1]).id.value().index;
      EXPECT_GT(successor_index, std::max(max_index, copy_index));
      max_index = successor_index;
    }
  }
}

TEST_F(SharedRequestTest, CopiesAreSentAtTheirPositionsAfterTheirOriginalsHaveFailed) {
  const auto client = cluster_.create_client({.max_batch_size = 3});
  std::vector<std::string> references;
  std::vector<std::future<Result<TransferAnswer>>> futures;
  for (size_t index = 0; index < 600; ++index) {
    const TransferRequest transfer = make_transfer(references.emplace_back(fmt::format("r{}", index)));
    if (index % 7 > 1 && index < 100) start_transfer(*first_client_, transfer);
    if (index >= 100 && index < 590) start_transfer(*second_client_, transfer);
    futures.push_back(start_transfer(*client, transfer));
  }
  first_client_.reset();
  second_client_.reset();
  resume_ledger();
  LogIndex previous_index = 0;
  for (auto& future : futures) {
    const TransferAnswer answer = get_answer(future);
    EXPECT_FALSE(answer.is_replay);
    EXPECT_LT(std::exchange(previous_index, answer.id.value().index), answer.id.value().index);
  }
  for (const SharedBatch& batch : cluster_.list_batches()) EXPECT_LE(batch->items.size(), 3);
}

TEST_F(SharedRequestTest, CopiesDoNotCountWithTheirPayloads) {
  TransferRequest transfer = transfer_;
  transfer.payload.assign(10'000, 'x');
  const auto client = cluster_.create_client({.max_queue_bytes = 25'000});
  auto original = start_transfer(*first_client_, transfer);
  std::vector<std::future<Result<TransferAnswer>>> copies(100);
  for (auto& copy : copies) copy = start_transfer(*client, transfer);
  resume_ledger();
  const TransferAnswer answer = get_answer(original);
  for (auto& copy : copies) EXPECT_EQ(get_answer(copy).id, answer.id);
}

TEST_F(SharedRequestTest, CopyTimesOutAndDestructorAnswersCopies) {
  const auto client = cluster_.create_client({.timeout = 100ms});
  auto original = start_transfer(*first_client_, transfer_);
  auto closed_copy = start_transfer(*second_client_, transfer_);
  second_client_.reset();
  EXPECT_EQ(std::get<Error>(closed_copy.get()).get_code(), ErrorCode::unavailable);
  EXPECT_EQ(std::get<Error>(start_transfer(*client, transfer_).get()).get_code(), ErrorCode::unavailable);
}

TEST_F(SharedRequestTest, RepeatedCopyKeepsItsPositionAfterItsFirstCallHasTimedOut) {
  constexpr Duration timeout = 6s;
  auto owner = cluster_.create_client({.timeout = 1h});
  const auto client = cluster_.create_client({.timeout = timeout});
  const std::array transfers{transfer_, make_transfer("b"), make_transfer("c"), make_transfer("d")};
  start_transfer(*owner, transfers[0]);
  start_transfer(*owner, transfers[2]);
  std::vector<std::future<Result<TransferAnswer>>> first_calls;
  std::vector<std::future<Result<TransferAnswer>>> second_calls;
  for (const TransferRequest& transfer : transfers) first_calls.push_back(start_transfer(*client, transfer));
  owner.reset();
  std::this_thread::sleep_for(timeout * 2 / 3);
  for (const TransferRequest& transfer : transfers) second_calls.push_back(start_transfer(*client, transfer));
  for (auto& call : first_calls) EXPECT_EQ(std::get<Error>(call.get()).get_code(), ErrorCode::unavailable);
  resume_ledger();
  LogIndex previous_index = 0;
  for (auto& call : second_calls) {
    const LogIndex index = get_answer(call).id.value().index;
    EXPECT_LT(std::exchange(previous_index, index), index);
  }
}

// A wait of longer than the interval of the original's retries would never end.
TEST_F(SharedRequestTest, CopyOfAPostdatedTransferDelaysNoSuccessor) {
  resume_ledger();
  TransferRequest transfer = transfer_;
  transfer.created_at += Duration(1h).count();
  const auto owner = cluster_.create_client({.timeout = 1h});
  auto original = start_transfer(*owner, transfer);
  cluster_.wait_for_batches(0, 4);
  auto copy = start_transfer(*second_client_, transfer);
  EXPECT_EQ(second_client_->submit_transfer(make_transfer("b")).status, TransferStatus::committed);
  EXPECT_EQ(copy.wait_for(0s), std::future_status::timeout);
}

// Over their timeout, the rate limit would admit only a part of these polls.
TEST_F(SharedRequestTest, PollsAreSentWithoutARateLimitAfterTheSubmissionHasEnded) {
  const auto client = cluster_.create_client({.timeout = 20s});
  auto original = start_transfer(*first_client_, transfer_);
  std::vector<std::future<Result<TransferAnswer>>> polls(8000);
  for (auto& poll : polls) poll = start_poll(*client, transfer_);
  first_client_.reset();
  resume_ledger();
  for (auto& poll : polls) ASSERT_EQ(get_answer(poll).status, TransferStatus::unknown);
}

TEST(OpenTransfersTest, PollIsNotifiedWhenTheLastSubmissionEndsWithoutAReceipt) {
  OpenTransfers table;
  const auto events = std::make_shared<OpenTransfers::ReceiptEvents>();
  OpenTransfers::Handle submission = table.add_transfer(1);
  OpenTransfers::Handle copy = table.find_transfer(1, std::nullopt);
  OpenTransfers::Handle poll = table.find_transfer(1, std::nullopt);
  ASSERT_TRUE(poll.try_subscribe({"bank01", "a"}, events, 7));
  submission.record_request();
  submission = {};
  EXPECT_THAT(events->call_ids, testing::IsEmpty());
  copy = {};
  EXPECT_THAT(events->call_ids, testing::ElementsAre(7));
}

TEST(OpenTransfersTest, NoCallWaitsForAnUnorderedRequest) {
  OpenTransfers table;
  const auto events = std::make_shared<OpenTransfers::ReceiptEvents>();
  const ReferenceKey key{"bank01", "a"};
  OpenTransfers::Handle submission = table.add_transfer(1);
  OpenTransfers::Handle poll = table.find_transfer(1, std::nullopt);
  ASSERT_TRUE(poll.try_subscribe(key, events, 7));
  submission.record_request();
  submission.record_unordered_request();
  EXPECT_THAT(events->call_ids, testing::ElementsAre(7));
  EXPECT_FALSE(table.find_transfer(1, std::nullopt).is_in_flight());
  EXPECT_FALSE(table.find_transfer(1, std::nullopt).try_subscribe(key, events, 8));
}

TEST(OpenTransfersTest, TimeInTheQueueDoesNotCountForTheResendTime) {
  const TimePoint start(1s);
  OpenTransfers table;
  OpenTransfers::Handle original = table.add_transfer(1);
  const OpenTransfers::Handle copy = table.find_transfer(1, std::nullopt);
  original.record_request(start, start + 10s);
  EXPECT_EQ(copy.get_resend_time(start + 300ms), start + 10'300ms);
  // The request may be the resubmission of an earlier call, whose wait then counts from the start.
  EXPECT_LE(copy.get_resend_time(start - 300ms), start + 10s);
}

TEST(OpenTransfersTest, PollsDoNotWaitForOneAnother) {
  OpenTransfers table;
  const auto events = std::make_shared<OpenTransfers::ReceiptEvents>();
  const ReferenceKey key{"bank01", "a"};
  OpenTransfers::Handle submission = table.add_transfer(1);
  OpenTransfers::Handle poll = table.find_transfer(1, std::nullopt);
  EXPECT_TRUE(poll.try_subscribe(key, events, 0));
  submission = {};
  EXPECT_FALSE(table.find_transfer(1, std::nullopt).try_subscribe(key, events, 1));
}

TEST_F(SharedRequestTest, TransferWithOtherContentIsSentAndRejected) {
  TransferRequest different = transfer_;
  different.payload = "other";
  auto first = start_transfer(*first_client_, transfer_);
  auto second = start_transfer(*second_client_, different);
  resume_ledger();
  EXPECT_NE(is_rejected_as_duplicate(first.get()), is_rejected_as_duplicate(second.get()));
}

TEST_F(SharedRequestTest, ClientWithoutSharingSendsItsCopy) {
  const auto client = cluster_.create_client({.shares_requests = false});
  auto original = start_transfer(*first_client_, transfer_);
  auto copy = start_transfer(*client, transfer_);
  resume_ledger();
  EXPECT_EQ(get_answer(original).id, get_answer(copy).id);
  EXPECT_THAT(list_sent_references(), testing::ElementsAre("a", "a"));
}

TEST_F(SharedRequestTest, CopyIsSentIfTheOriginalHasNoAnswer) {
  cluster_.set_behavior(0, {.ignores_batches = true});
  resume_ledger();
  auto original = start_transfer(*first_client_, transfer_);
  cluster_.wait_for_batches(0, 1);
  cluster_.set_behavior(0, {});
  EXPECT_EQ(second_client_->submit_transfer(transfer_).status, TransferStatus::committed);
}

TEST_F(SharedRequestTest, LateReceiptOfAnAbandonedRequestIsShared) {
  resume_ledger();
  const TransferAnswer answer = first_client_->submit_transfer(transfer_);
  OpenTransfers& table = cluster_.get_context().get_open_transfers();
  const OpenTransfers::Handle copy = table.add_transfer(1);
  std::array<TransferCall, 1> calls{{{.transfer = table.add_transfer(1)}}};
  calls[0].transfer.record_request();
  AbandonedRequests requests;
  requests.add_request(7, cluster_.list_batches().back(), calls, TimePoint::max());
  EXPECT_TRUE(copy.is_in_flight());
  SubmitUpdate update{.is_final = true};
  update.receipts.push_back({.receipts = answer.receipt.value().get_range().receipts});
  requests.share_receipts(7, update, cluster_.get_context());
  EXPECT_FALSE(copy.is_in_flight());
  ASSERT_NE(copy.find_receipt(), nullptr);
  EXPECT_EQ(copy.find_receipt()->get_leaf().id, answer.id);
}

TEST_F(SharedRequestTest, PollsGetTheReceiptOfTheSubmission) {
  cluster_.set_behavior(0, {.edit_read_response = [](v1::ReadResponse& response) { response.Clear(); }});
  auto original = start_transfer(*first_client_, transfer_);
  std::vector<std::future<Result<TransferAnswer>>> polls(100);
  for (auto& poll : polls) poll = start_poll(*second_client_, transfer_);
  resume_ledger();
  const TransferAnswer answer = get_answer(original);
  // On a loaded host, some may have been sent, and those get no answer.
  const auto is_answered = [&](auto& poll) {
    if (poll.wait_for(1ms) != std::future_status::ready) return false;
    const TransferAnswer status = get_answer(poll);
    EXPECT_TRUE(status.receipt && status.id == answer.id && status.commit_index >= answer.id->index);
    return true;
  };
  while (polls.size() > StatusPolls::max_running_read_count) std::erase_if(polls, is_answered);
}

TEST_F(SharedRequestTest, PollsOfATransferWithoutAnAnswerAreSent) {
  cluster_.set_behavior(0, {.ignores_batches = true});
  resume_ledger();
  auto original = start_transfer(*first_client_, transfer_);
  std::vector<std::future<Result<TransferAnswer>>> polls(10);
  for (auto& poll : polls) poll = start_poll(*second_client_, transfer_);
  for (auto& poll : polls) EXPECT_EQ(get_answer(poll).status, TransferStatus::unknown);
}

TEST_F(SharedRequestTest, DestructorAnswersWaitingPolls) {
  cluster_.set_behavior(0, {.is_silent = true});
  auto original = start_transfer(*first_client_, transfer_);
  std::vector<std::future<Result<TransferAnswer>>> polls(10);
  for (auto& poll : polls) poll = start_poll(*second_client_, transfer_);
  second_client_.reset();
  for (auto& poll : polls) EXPECT_EQ(std::get<Error>(poll.get()).get_code(), ErrorCode::unavailable);
}

TEST(CopyDelayTest, ConsecutiveWaitsDelayATransferByMaxDelayInTotal) {
  const TimePoint start(1s);
  CopyDelay delay;
  EXPECT_TRUE(delay.should_wait(start, false, start));
  delay.finish_wait(start + 200ms);
  EXPECT_TRUE(delay.should_wait(start + 10ms, false, start + 200ms));
  EXPECT_TRUE(delay.should_wait(start + 10ms, false, start + 299ms));
  EXPECT_FALSE(delay.should_wait(start + 10ms, false, start + 300ms));
  EXPECT_FALSE(delay.should_wait(start + 300ms, false, start + 310ms));
  EXPECT_TRUE(delay.should_wait(start + 301ms, false, start + 310ms));
}

TEST(CopyDelayTest, SilenceOfTheOriginDoesNotCount) {
  const TimePoint start(1s);
  CopyDelay delay;
  EXPECT_TRUE(delay.should_wait(start, true, start));
  EXPECT_TRUE(delay.should_wait(start, true, start + 5s));
  EXPECT_TRUE(delay.should_wait(start, false, start + 5299ms));
  EXPECT_FALSE(delay.should_wait(start, false, start + 5300ms));
}

}  // namespace
}  // namespace lemark
