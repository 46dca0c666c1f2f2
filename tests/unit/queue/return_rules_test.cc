// Returns and recalls on three ledgers and the execution model, with rollbacks, snapshots and recoveries.

#include <random>

#include "testing/return_workload.h"
#include "testing/test_keys.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

class ReturnRulesTest : public testing::Test {
 protected:
  ExecutionResult commit_batch(const SharedBatch& batch) {
    const TransferResult result = ledgers_.commit_batches({batch}).results.at(0);
    EXPECT_EQ(result.disposition, Disposition::appended);
    return result.result;
  }
  Outcome commit_request(TestTransfer request) {
    request.created_at = ledgers_.time;
    return commit_batch(make_owner_batch({request})).outcome;
  }

  // Returns the request for the whole return of a new payment.
  TestTransfer commit_payment(uint64_t amount_minor) {
    commit_request({.reference = create_reference(), .amount_minor = amount_minor});
    const Leaf& leaf = ledgers_.get_leaves().end()[-2];
    return make_related_request(Operation::return_payment, "", leaf, ledgers_.create_receipt(leaf.id.index));
  }
  TestTransfer make_return(TestTransfer request, uint64_t amount_minor) {
    request.reference = create_reference();
    request.created_at = ledgers_.time;
    request.amount_minor = amount_minor;
    return request;
  }
  Outcome commit_return(const TestTransfer& request, uint64_t amount_minor) {
    return commit_request(make_return(request, amount_minor));
  }
  std::string create_reference() { return fmt::format("reference-{}", ++reference_count_); }

  const Configuration genesis_ = make_queue_genesis(3, 1000);
  QueueLedgers ledgers_{genesis_, {.partial_return_count = 2}};
  size_t reference_count_ = 0;
};

TEST_F(ReturnRulesTest, ReturnsOfAnyAgeNeverExceedThePayment) {
  const TestTransfer request = commit_payment(100);
  const LogIndex payment_index = ledgers_.get_leaves().end()[-2].id.index;
  EXPECT_EQ(commit_batch(make_owner_batch({make_return(request, 60)})),
            (ExecutionResult{Outcome::settled, 2, 2, static_cast<int64_t>(payment_index)}));
  ledgers_.time += 1'000'000 * one_second;
  ledgers_.change_configuration([](Configuration& next) { next.duplicate_window_seconds = 30; });
  ledgers_.restart_follower();
  ledgers_.roll_back_frame({make_owner_batch({make_return(request, 40)})}, [] {});
  EXPECT_EQ(commit_return(request, 41), Outcome::excessive_return);
  EXPECT_EQ(commit_return(request, 40), Outcome::settled);
  ledgers_.restart_follower();
  ledgers_.recover_ledger();
  EXPECT_EQ(commit_return(request, 1), Outcome::already_returned);
}

TEST_F(ReturnRulesTest, ARetryIsPaidOnceAtAnyAge) {
  TestTransfer request = make_return(commit_payment(100), 10);
  EXPECT_EQ(commit_request(request), Outcome::settled);
  EXPECT_EQ(ledgers_.commit_batches({make_owner_batch({request})}).results.at(0).disposition,
            Disposition::retry);
  request.created_at = ledgers_.time += 1'000'000 * one_second;
  EXPECT_EQ(ledgers_.commit_batches({make_owner_batch({request})}).results.at(0).disposition,
            Disposition::reference_used);
}

TEST_F(ReturnRulesTest, ARevokedOrUncertifiedOriginalCannotBeReturned) {
  const TestTransfer kept = commit_payment(100);
  const Leaf leaf = ledgers_.get_leaves().end()[-2];
  const auto return_other_payment = [&](ReplicaSet signers, LogIndex index) {
    auto body = std::get<TransferBody>(leaf.body);
    body.fields.reference = "other";
    const std::string receipt =
        make_test_receipt(genesis_, signers, EntryKind::transfer, body, index, index + 2);
    return commit_return(make_related_request(Operation::return_payment, "", leaf, receipt), 1);
  };
  EXPECT_EQ(return_other_payment(to_replica_set(0), 1), Outcome::unknown_original);
  // The old voters have certified entry 50, which the recovery discards.
  ledgers_.recover_ledger();
  EXPECT_EQ(return_other_payment(genesis_.get_voters(), 50), Outcome::unknown_original);
  EXPECT_EQ(commit_return(kept, 100), Outcome::settled);
}

TEST_F(ReturnRulesTest, AtTheLimitOnlyANewPartialReturnIsRefused) {
  const std::array requests = {commit_payment(10), commit_payment(10), commit_payment(10),
                               commit_payment(10)};
  for (const size_t index : {0, 1, 1}) EXPECT_EQ(commit_return(requests[index], 4), Outcome::settled);
  ledgers_.restart_follower();
  EXPECT_EQ(commit_return(requests[2], 4), Outcome::return_limit_reached);
  EXPECT_EQ(commit_return(requests[3], 10), Outcome::settled);
  EXPECT_EQ(commit_return(requests[1], 2), Outcome::settled);
  EXPECT_EQ(commit_return(requests[2], 4), Outcome::settled);
}

TEST_F(ReturnRulesTest, AReturnObeysTheLimitsOfItsKey) {
  const TestTransfer request = commit_payment(500);
  const CurrencyLimits limits{"EUR", /*amount_limit_minor=*/100, /*daily_limit_minor=*/150, /*threshold=*/50};
  commit_request(
      make_add_key_command("bank02", "add", "bank02", make_test_grant("clerk", {KeyRole::submit}, {limits})));
  const auto commit_as_clerk = [&](const TestTransfer& delegated) {
    return commit_batch(sign_delegated_batch("clerk", {delegated})).outcome;
  };
  EXPECT_EQ(commit_as_clerk(make_return(request, 101)), Outcome::key_limit_exceeded);
  EXPECT_EQ(commit_as_clerk(make_return(request, 100)), Outcome::approval_missing);
  EXPECT_EQ(commit_as_clerk(approve_request("bank02", make_return(request, 100))), Outcome::settled);
  EXPECT_EQ(commit_as_clerk(make_return(request, 50)), Outcome::settled);
  EXPECT_EQ(commit_as_clerk(make_return(request, 1)), Outcome::key_limit_exceeded);
}

TEST_F(ReturnRulesTest, AMalformedBatchIsRefused) {
  const TestTransfer request = make_return(commit_payment(100), 10);
  EXPECT_THROW(make_owner_batch({request, make_return(request, 10)}), Error);
  EXPECT_THROW(make_owner_batch({{.condition = request.condition}}), Error);
  const std::string text(request.condition.original.get_text());
  for (const std::string& malformed :
       {text.substr(0, 40), text + "\r\n", text + std::string(30'000, 'x') + "\n"})
    EXPECT_THROW(OriginalReceipt{malformed}, Error);
}

void run_return_history(uint64_t seed, std::map<std::string, size_t>& counts) {
  std::mt19937_64 random(seed);
  const auto draw_below = [&](uint64_t limit) { return random() % limit; };
  ReturnWorkload workload(1, draw_below);
  QueueLedgers ledgers(make_queue_genesis(3, 12), {.partial_return_count = 1 + draw_below(4)});
  size_t checked_count = 0;
  for (int step = 0; step < 100; ++step) {
    ledgers.time += draw_below(10) == 0 ? 100 * one_second : draw_below(one_second);
    std::vector<SharedBatch> batches(draw_below(6));
    for (SharedBatch& batch : batches) batch = workload.draw_batch(ledgers.time);
    const uint64_t choice = draw_below(100);
    if (choice < 6) ledgers.restart_follower();
    if (choice == 6) ledgers.recover_ledger();
    if (choice == 7)
      ledgers.change_configuration([](Configuration& next) { ++next.duplicate_window_seconds; });
    if (choice >= 85) ledgers.roll_back_frame(batches, [] {});
    if (choice >= 92) continue;
    ledgers.commit_batches(batches);
    for (const std::vector<Leaf>& leaves = ledgers.get_leaves(); checked_count < leaves.size();
         ++checked_count) {
      const Leaf& leaf = leaves[checked_count];
      ++counts[workload.check_leaf(leaf)];
      if (leaf.kind != EntryKind::transfer) continue;
      Bytes encoded;
      append_leaf(leaf, encoded);
      workload.add_receipt(encoded, ledgers.create_receipt(leaf.id.index));
    }
  }
}

// LEMARK_HISTORY_COUNT selects a longer run.
TEST(GeneratedReturnsTest, NoReturnExceedsItsOriginal) {
  const char* count_text = std::getenv("LEMARK_HISTORY_COUNT");
  const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : 15;
  std::map<std::string, size_t> counts;
  for (uint64_t seed = 1; seed <= history_count && !HasFailure(); ++seed)
    EXPECT_EQ(describe_failure([&] { run_return_history(seed, counts); }), "") << "seed " << seed;
  for (const char* name :
       {"return_payment settled", "return_payment already returned",
        "return_payment returns exceed the payment", "return_payment no such settled payment",
        "return_payment too many partial returns", "return_payment insufficient funds",
        "recall_payment settled", "recall_payment already returned", "answer_recall settled"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace lemark
