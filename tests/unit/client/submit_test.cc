#include <future>
#include <thread>

#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

Outcome get_outcome(const Result<TransferAnswer>& result) {
  return std::get<TransferAnswer>(result).receipt.value().get_transfer().result.outcome;
}

std::vector<TransferRequest> make_transfers(size_t count, size_t payload_bytes) {
  std::vector<TransferRequest> transfers;
  while (transfers.size() < count) {
    transfers.push_back(make_transfer(std::to_string(transfers.size())));
    transfers.back().payload.assign(payload_bytes, 'x');
  }
  return transfers;
}

class SubmitTest : public testing::Test {
 protected:
  SubmitTest() { cluster_.set_nearest_replica(0); }

  int64_t get_debtor_balance() { return client_->get_balance({"bank01", "EUR"}).balance_minor; }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
};

TEST_F(SubmitTest, ReceiptExpandsToAFileThatVerifiesOffline) {
  cluster_.set_leader(2);
  const TransferAnswer answer = client_->submit_transfer(make_transfer("a"));
  const VerifiedReceipt receipt =
      verify_receipt(ConfigurationHistory(cluster_.get_genesis()), answer.receipt.value().format_text());
  EXPECT_EQ(parse_leaf(receipt.leaf).id, answer.id);
  EXPECT_EQ(get_outcome(answer), Outcome::settled);
  EXPECT_EQ(cluster_.list_batches().size(), 1);
}

TEST_F(SubmitTest, CompactReceiptEqualsTheFullReceiptOfARetry) {
  std::vector<bool> compact_flags;
  cluster_.set_behavior(
      0, {.sends_compact_leaves = true, .edit_submit_response = [&](v1::SubmitResponse& response) {
            compact_flags.push_back(response.receipts(0).has_compact_leaves());
          }});
  const TransferRequest transfer = make_transfer("a");
  const Receipt receipt = client_->submit_transfer(transfer).receipt.value();
  const auto results = client_->submit_transfers({transfer, make_transfer("b")});
  EXPECT_EQ(to_bytes(std::get<TransferAnswer>(results[0]).receipt->get_leaf_bytes()),
            to_bytes(receipt.get_leaf_bytes()));
  EXPECT_TRUE(compact_flags.front());
}

TEST_F(SubmitTest, BulkSubmissionKeepsOrderAndRespectsEveryLimit) {
  const auto client = cluster_.create_client({.max_batch_size = 50, .max_queue_bytes = size_t{16} << 20});
  const auto results = client->submit_transfers(make_transfers(400, max_payload_bytes));
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(std::get<TransferAnswer>(results[index]).receipt->get_transfer().result.debtor_sequence,
              index + 1);
  }
  for (const SharedBatch& batch : cluster_.get_log(0).batches)
    EXPECT_LE(batch->encoded.size(), max_batch_bytes);
}

TEST_F(SubmitTest, TransfersThatWaitShareOneSignature) {
  cluster_.set_leader(no_replica);
  std::vector<std::future<Result<TransferAnswer>>> futures;
  for (TransferRequest& transfer : make_transfers(100, 0))
    futures.push_back(start_transfer(*client_, transfer));
  cluster_.set_leader(1);
  for (auto& future : futures) EXPECT_EQ(get_outcome(future.get()), Outcome::settled);
  EXPECT_EQ(cluster_.list_batches().front()->items.size(), 100);
}

TEST_F(SubmitTest, SilentOriginIsReplacedAndGetsNoRetries) {
  client_->submit_transfer(make_transfer("a"));
  const size_t batch_count = cluster_.get_log(0).batches.size();
  cluster_.set_behavior(0, {.is_silent = true});
  auto future = start_transfer(*client_, make_transfer("b"));
  cluster_.wait_for_batches(0, batch_count + 1);
  cluster_.set_leader(1);
  EXPECT_EQ(get_outcome(future.get()), Outcome::settled);
  ASSERT_EQ(cluster_.get_log(0).batches.size(), batch_count + 1);
  EXPECT_EQ(cluster_.get_log(0).batches.back()->root, cluster_.list_batches().back()->root);
}

TEST_F(SubmitTest, StoppedLeaderIsReplaced) {
  client_->submit_transfer(make_transfer("a"));
  cluster_.stop_replica(0);
  auto future = start_transfer(*client_, make_transfer("b"));
  cluster_.set_leader(2);
  EXPECT_EQ(get_outcome(future.get()), Outcome::settled);
  EXPECT_EQ(get_debtor_balance(), -200);
}

TEST_F(SubmitTest, LostAnswerIsRetriedAndPaysOnce) {
  cluster_.set_behavior(0, {.edit_submit_response = [is_first = true](v1::SubmitResponse& response) mutable {
                          if (!std::exchange(is_first, false)) return;
                          response.clear_receipts();
                          response.mutable_error()->set_code(v1::SubmitError::NOT_LEADER);
                        }});
  EXPECT_EQ(get_outcome(client_->submit_transfer(make_transfer("a"))), Outcome::settled);
  EXPECT_GE(cluster_.list_batches().size(), 2);
  EXPECT_EQ(get_debtor_balance(), -100);
}

TEST_F(SubmitTest, OverloadIsRetriedAndPermanentErrorIsNot) {
  const auto refuse_batch = [] { return Error(ErrorCode::permission_denied, "suspended"); };
  cluster_.set_behavior(0, {.refuse_batch = [=, count = 0]() mutable {
                          return ++count <= 2 ? Error(ErrorCode::overloaded, "busy") : refuse_batch();
                        }});
  for (const ReplicaId follower : {1, 2}) cluster_.set_behavior(follower, {.refuse_batch = refuse_batch});
  EXPECT_ERROR(client_->submit_transfer(make_transfer("a")), permission_denied, ": suspended");
  EXPECT_EQ(cluster_.get_log(0).batches.size(), 3);
  EXPECT_EQ(cluster_.get_log(1).batches.size() + cluster_.get_log(2).batches.size(), 1);
}

// Withholds the receipts of a batch that has executed. `is_used` lists its first transfer as reference_used.
void refuse_executed_batch(v1::SubmitResponse& response, bool is_used) {
  response.clear_receipts();
  if (!is_used) return response.mutable_error()->set_code(v1::SubmitError::UNAVAILABLE);
  response.add_skipped_transfers()->set_reason(v1::SubmitResponse::SkippedTransfer::REFERENCE_USED);
}

TEST(RefusedRetryTest, OwnEarlierAttemptIsNoReplay) {
  MockCluster cluster(1);
  cluster.set_behavior(0, {.edit_submit_response = [count = 0](v1::SubmitResponse& response) mutable {
                         if (response.receipts_size() == 0) return;
                         response.mutable_receipts(0)->set_is_replay(true);
                         if (++count <= 2) refuse_executed_batch(response, count == 2);
                       }});
  const TransferRequest transfer = make_transfer("0a1b2c3d-0000-4000-8000-00000000000a");
  const auto client = cluster.create_client();
  EXPECT_FALSE(client->submit_transfer(transfer).is_replay);
  EXPECT_TRUE(client->submit_transfer(transfer).is_replay);
}

TEST(RefusedRetryTest, FullQueueLeavesTheOutcomeUnknown) {
  MockCluster cluster(1);
  const auto client = cluster.create_client({.max_queue_bytes = 250});
  TransferRequest original = make_transfer("a");
  original.payload = "other content";
  cluster.create_client()->submit_transfer(original);
  const auto refuse_batch = [](v1::SubmitResponse& response) {
    if (response.receipts_size() > 0) refuse_executed_batch(response, false);
  };
  const auto fill_queue = [&](v1::GetStatusResponse&) {
    client->submit_transfer_async(make_transfer("b"), [](const auto&) {});
  };
  cluster.set_behavior(0, {.edit_submit_response = refuse_batch, .edit_status_response = fill_queue});
  EXPECT_ERROR(client->submit_by_reference(make_transfer("a")), unavailable, "may have executed");
  cluster.set_behavior(0, {});
}

TEST_F(SubmitTest, DenialOfTheRetryOfAPaidTransferYieldsItsReceipt) {
  const auto deny_batches = [] {
    return std::optional(Error(ErrorCode::permission_denied, "it is suspended"));
  };
  const auto deny_retries = [deny_batches, is_first = true]() mutable {
    return std::exchange(is_first, false) ? std::nullopt : deny_batches();
  };
  const auto lose_receipts = [](v1::SubmitResponse& response) {
    if (response.receipts().empty()) return;
    response.clear_receipts();
    response.mutable_error()->set_code(v1::SubmitError::UNAVAILABLE);
  };
  cluster_.set_behavior(0, {.refuse_batch = deny_retries, .edit_submit_response = lose_receipts});
  for (const ReplicaId replica : {1, 2}) cluster_.set_behavior(replica, {.refuse_batch = deny_batches});
  const TransferAnswer answer = client_->submit_transfer(make_transfer("a"));
  EXPECT_EQ(get_outcome(answer), Outcome::settled);
  EXPECT_FALSE(answer.is_replay);
  EXPECT_ERROR(client_->submit_transfer(make_transfer("b")), permission_denied, "suspended");
}

TEST_F(SubmitTest, PaidTransfersOfAChainThatADenialHasStoppedYieldTheirReceipts) {
  std::vector<TransferRequest> transfers;
  for (const char* reference : {"a", "b", "c"})
    client_->submit_transfer(transfers.emplace_back(make_transfer(reference)));
  const auto deny_batches = [] {
    return std::optional(Error(ErrorCode::permission_denied, "it is suspended"));
  };
  for (const ReplicaId replica : {0, 1, 2}) cluster_.set_behavior(replica, {.refuse_batch = deny_batches});
  const auto client = cluster_.create_client({.max_batch_size = 1, .max_in_flight_bytes = 1});
  TransferChain chain;
  const auto start_link = [&](const TransferRequest& transfer) {
    const auto promise = std::make_shared<std::promise<Result<TransferAnswer>>>();
    client->submit_transfer_async(
        transfer, [promise](Result<TransferAnswer> result) { promise->set_value(std::move(result)); },
        chain.create_link());
    return promise->get_future();
  };
  // At the denial of the first, the second is in the queue, and the third has not been submitted.
  auto first_call = start_link(transfers[0]);
  auto queued_call = start_link(transfers[1]);
  for (const auto& result : {first_call.get(), queued_call.get(), start_link(transfers[2]).get()}) {
    ASSERT_EQ(result.index(), 0) << std::get<Error>(result).what();
    EXPECT_TRUE(std::get<TransferAnswer>(result).is_replay);
  }
  EXPECT_EQ(std::get<Error>(start_link(make_transfer("unpaid")).get()).get_code(),
            ErrorCode::permission_denied);
}

TEST_F(SubmitTest, DestructorEndsACallbackThatAlwaysResubmits) {
  constexpr size_t max_call_count = 1000;
  cluster_.set_leader(no_replica);
  size_t call_count = 0;
  const Callback<TransferAnswer> resubmit = [&,
                                             client = client_.get()](const Result<TransferAnswer>& result) {
    if (std::get<Error>(result).get_code() == ErrorCode::unavailable && ++call_count < max_call_count)
      client->submit_transfer_async(make_transfer("a"), resubmit);
  };
  client_->submit_transfer_async(make_transfer("a"), resubmit);
  client_.reset();
  EXPECT_EQ(call_count, 101);
}

TEST_F(SubmitTest, DestructorLimitsEachChainOfRetriesSeparately) {
  constexpr size_t chain_count = 200;
  cluster_.set_leader(no_replica);
  size_t call_count = 0;
  const Callback<TransferAnswer> query_again = [&, client =
                                                       client_.get()](const Result<TransferAnswer>& result) {
    EXPECT_EQ(std::get<Error>(result).get_code(), ErrorCode::unavailable);
    if (++call_count < chain_count * 1000) client->find_original_async("a", query_again);
  };
  for (size_t index = 0; index < chain_count; ++index)
    client_->submit_transfer_async(make_transfer(std::to_string(index)), query_again);
  client_.reset();
  EXPECT_EQ(call_count, chain_count * 101);
}

TEST_F(SubmitTest, DestructorEndsACallbackThatResubmitsTwice) {
  constexpr size_t max_call_count = 300'000;
  cluster_.set_leader(no_replica);
  Client* const client = client_.get();
  size_t branching_call_count = 0;
  const Callback<TransferAnswer> resubmit_twice = [&](const Result<TransferAnswer>&) {
    if (++branching_call_count >= max_call_count) return;
    client->submit_transfer_async(make_transfer("a"), resubmit_twice);
    client->submit_transfer_async(make_transfer("a"), resubmit_twice);
  };
  size_t linear_call_count = 0;
  const Callback<TransferAnswer> resubmit_once = [&](const Result<TransferAnswer>&) {
    ++linear_call_count;
    client->submit_transfer_async(make_transfer("b"), resubmit_once);
  };
  client->submit_transfer_async(make_transfer("a"), resubmit_twice);
  client->submit_transfer_async(make_transfer("b"), resubmit_once);
  client_.reset();
  EXPECT_EQ(branching_call_count, 1 + 2 * 100 + 100'000);
  EXPECT_EQ(linear_call_count, 101);
}

TEST_F(SubmitTest, DISABLED_DestructorAnswersEveryRequestOfALongFiniteChain) {
  constexpr size_t request_count = 200;
  cluster_.set_leader(no_replica);
  size_t call_count = 0;
  const Callback<TransferAnswer> submit_next = [&, client = client_.get()](const Result<TransferAnswer>&) {
    if (++call_count < request_count)
      client->submit_transfer_async(make_transfer(std::to_string(call_count)), submit_next);
  };
  client_->submit_transfer_async(make_transfer("0"), submit_next);
  client_.reset();
  EXPECT_EQ(call_count, request_count) << "known issue";
}

TEST_F(SubmitTest, FalseRefusalOfTheOriginIsBypassed) {
  cluster_.set_behavior(0, {.refuse_batch = [] { return Error(ErrorCode::permission_denied, "suspended"); }});
  EXPECT_EQ(client_->submit_transfer(make_transfer("a")).status, TransferStatus::committed);
}

TEST_F(SubmitTest, OriginThatAlwaysReportsOverloadIsBypassed) {
  cluster_.set_behavior(0, {.refuse_batch = [] { return Error(ErrorCode::overloaded, "busy"); }});
  EXPECT_EQ(client_->submit_transfer(make_transfer("a")).status, TransferStatus::committed);
}

TEST_F(SubmitTest, OnlyUnresolvedTransfersAreRetried) {
  cluster_.set_leader(no_replica);
  TransferRequest future_transfer = make_transfer("future");
  future_transfer.created_at += Duration(1h).count();
  auto unresolved = start_transfer(*client_, future_transfer);
  auto resolved = start_transfer(*client_, make_transfer("now"));
  cluster_.set_leader(0);
  EXPECT_EQ(get_outcome(resolved.get()), Outcome::settled);
  while (cluster_.list_batches().size() < 2) std::this_thread::sleep_for(1ms);
  const SharedBatch retry = cluster_.list_batches()[1];
  ASSERT_EQ(retry->items.size(), 1);
  EXPECT_EQ(retry->items[0].fields.created_at, future_transfer.created_at);
  client_.reset();
  EXPECT_STREQ(std::get<Error>(unresolved.get()).what(), "the client was closed");
}

TEST_F(SubmitTest, FullQueueRefusesAtOnceAndTimeoutFreesIt) {
  cluster_.set_leader(no_replica);
  const auto client = cluster_.create_client({.timeout = 500ms, .max_queue_bytes = 1});
  auto first = start_transfer(*client, make_transfer("a"));
  EXPECT_ERROR(client->submit_transfer(make_transfer("b")), overloaded, "the limit is 1");
  EXPECT_THAT(std::get<Error>(first.get()).what(), testing::HasSubstr("timed out after 0.5 s"));
  EXPECT_ERROR(client->submit_transfer(make_transfer("b")), unavailable, "timed out");
}

TEST_F(SubmitTest, MalformedTransferIsNotSent) {
  EXPECT_ERROR(client_->submit_transfer(make_transfer("")), invalid_argument, "reference");
}

TEST_F(SubmitTest, PendingIdIsReported) {
  std::optional<EntryId> pending_id;
  const auto client =
      cluster_.create_client({.on_pending = [&](std::string_view, EntryId id) { pending_id = id; }});
  const TransferAnswer answer = client->submit_transfer(make_transfer("a"));
  EXPECT_EQ(answer.id.value(), pending_id);
}

TEST_F(SubmitTest, ExpiryIsConfirmedByAnotherReplica) {
  TransferRequest transfer = make_transfer("old");
  transfer.created_at = 1;
  EXPECT_EQ(client_->submit_transfer(transfer).status, TransferStatus::expired);
  EXPECT_THAT(cluster_.get_log(0).min_commit_indexes, testing::IsEmpty());
  EXPECT_GE(cluster_.get_log(1).min_commit_indexes.size() + cluster_.get_log(2).min_commit_indexes.size(), 1);
}

TEST_F(SubmitTest, FalseExpiryYieldsTheReceipt) {
  cluster_.set_behavior(0, {.edit_submit_response = [](v1::SubmitResponse& response) {
                          response.clear_receipts();
                          response.add_expired_offsets(0);
                        }});
  EXPECT_EQ(get_outcome(client_->submit_transfer(make_transfer("a"))), Outcome::settled);
}

// The origin falsifies its answer to the second transfer. `previous` is its answer to the first.
struct Forgery {
  const char* name;
  void (*edit_run)(v1::SubmitResponse::ReceiptRun& run, const v1::ReceiptRange& previous);
  bool is_compact = false;
};

class ForgeryTest : public SubmitTest, public testing::WithParamInterface<Forgery> {};

TEST_P(ForgeryTest, ClientAcceptsOnlyTheReceiptOfAnotherReplica) {
  v1::ReceiptRange previous;
  cluster_.set_behavior(0, {.edit_submit_response = [&](v1::SubmitResponse& response) {
                          previous = response.receipts(0).receipts();
                        }});
  client_->submit_transfer(make_transfer("a"));
  cluster_.set_behavior(0, {.sends_compact_leaves = GetParam().is_compact,
                            .edit_submit_response = [&](v1::SubmitResponse& response) {
                              if (!response.has_error())
                                GetParam().edit_run(*response.mutable_receipts(0), previous);
                            }});
  const size_t batch_count = cluster_.get_log(0).batches.size();
  auto future = start_transfer(*client_, make_transfer("b"));
  cluster_.wait_for_batches(0, batch_count + 1);
  const Receipt receipt = std::get<TransferAnswer>(future.get()).receipt.value();
  EXPECT_EQ(receipt.get_transfer().fields.reference, "b");
  EXPECT_GT(cluster_.list_batches().size(), cluster_.get_log(0).batches.size());
  EXPECT_NO_THROW(verify_receipt(ConfigurationHistory(cluster_.get_genesis()), receipt.format_text()));
  EXPECT_EQ(get_debtor_balance(), -200);
}

INSTANTIATE_TEST_SUITE_P(
    Forgeries, ForgeryTest,
    testing::Values(
        Forgery{"OtherTransfer", [](auto& run, const auto& previous) { *run.mutable_receipts() = previous; }},
        Forgery{"EditedLeaf",
                [](auto& run, const auto&) { run.mutable_receipts()->mutable_leaves(0)->back() ^= 1; }},
        Forgery{"EditedProof",
                [](auto& run, const auto&) { run.mutable_receipts()->mutable_range_proof()->front() ^= 1; }},
        Forgery{"OffsetOutOfRange", [](auto& run, const auto&) { run.set_first_offset(UINT32_MAX); }},
        Forgery{"NoLeaves", [](auto& run, const auto&) { run.mutable_receipts()->clear_leaves(); }},
        Forgery{"MinorityCertificate",
                [](auto& run, const auto&) {
                  run.mutable_receipts()->mutable_certificate()->mutable_signatures()->DeleteSubrange(0, 2);
                }},
        Forgery{"OtherCheckpointsSignatures",
                [](auto& run, const auto& previous) {
                  *run.mutable_receipts()->mutable_certificate()->mutable_signatures() =
                      previous.certificate().signatures();
                }},
        Forgery{"UnknownConfiguration",
                [](auto& run, const auto&) {
                  run.mutable_receipts()->mutable_certificate()->set_configuration_number(9);
                }},
        Forgery{"CompactOutcome",
                [](auto& run, const auto&) { run.mutable_compact_leaves()->set_outcomes(0, 3); }, true},
        Forgery{"CompactOffsetOutOfRange", [](auto& run, const auto&) { run.set_first_offset(UINT32_MAX); },
                true},
        Forgery{"CompactListMissing",
                [](auto& run, const auto&) { run.mutable_compact_leaves()->clear_details(); }, true},
        Forgery{"CompactOtherProof",
                [](auto& run, const auto& previous) { *run.mutable_receipts() = previous; }, true}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace lemark
