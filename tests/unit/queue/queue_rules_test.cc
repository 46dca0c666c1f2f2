#include "testing/error_matchers.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

using Entries = std::vector<std::string>;

class QueueRulesTest : public testing::Test {
 protected:
  TestTransfer make_queued(std::string reference, std::string debtor, std::string creditor,
                           uint64_t amount_minor, Priority priority = Priority::normal,
                           std::optional<Timestamp> expires_at = {}) const {
    TestTransfer transfer =
        make_transfer(std::move(reference), std::move(debtor), std::move(creditor), amount_minor);
    transfer.created_at = ledgers_.time;
    transfer.condition = {
        .is_checked = true, .deadline = expires_at, .options = PaymentOptions{.priority = priority}};
    return transfer;
  }
  static Digest compute_digest(const TestTransfer& transfer) {
    return make_owner_batch({transfer})->items.front().transfer_digest;
  }
  // Commits one frame, and returns the reference and the outcome of each of its entries.
  Entries commit_requests(const std::vector<TestTransfer>& requests) {
    std::vector<SharedBatch> batches;
    batches.reserve(requests.size());
    for (const TestTransfer& request : requests) batches.push_back(make_owner_batch({request}));
    const FrameOutput output = ledgers_.commit_batches(batches);
    Entries entries;
    for (size_t offset = 0; offset + 1 < output.leaves.size(); ++offset) {
      const auto body = std::get<TransferBody>(parse_leaf(output.leaves.get_leaf(offset)).body);
      entries.push_back(fmt::format("{} {}", body.fields.reference, describe_outcome(body.result.outcome)));
    }
    return entries;
  }
  Entries advance_time(Timestamp interval = one_second) {
    ledgers_.time += interval;
    return commit_requests({});
  }

  uint64_t get_pause_id(std::string member) const {
    return ledgers_.get_ledger().list_committed_payments({std::move(member)}).pause_id;
  }
  TestTransfer make_resumption(std::string reference, std::string_view member, uint64_t pause_id) const {
    TestTransfer command = make_command(Operation::resume_payments, std::move(reference), member, "EUR",
                                        encode_fields(pause_id));
    command.created_at = ledgers_.time;
    return command;
  }

  QueueLedgers ledgers_{make_queue_genesis(3, 10)};
};

TEST_F(QueueRulesTest, NettingResolvesACycle) {
  EXPECT_EQ(commit_requests(
                {make_queued("a", "bank01", "bank02", 1000), make_queued("b", "bank02", "bank03", 1000)}),
            (Entries{"a queued", "b queued"}));
  EXPECT_EQ(commit_requests({make_queued("c", "bank03", "bank01", 1005)}), Entries{"c queued"});
  EXPECT_EQ(advance_time(), (Entries{"a settled", "b settled", "c settled"}));
  EXPECT_EQ(ledgers_.get_ledger().find_committed_account("bank03", "EUR").value().balance_minor, -5);
}

TEST_F(QueueRulesTest, NettingPassesOverALargeNormalPaymentButNotAHighOne) {
  commit_requests({make_queued("large", "bank01", "bank03", 5000), make_queued("a", "bank01", "bank02", 100),
                   make_queued("high", "bank02", "bank03", 5000, Priority::high),
                   make_queued("b", "bank02", "bank01", 100)});
  EXPECT_EQ(advance_time(), Entries{});
  const auto listed = ledgers_.get_ledger().list_committed_payments({"bank02"}).payments.front();
  commit_requests({make_command(
      Operation::amend_payment, "amend", "bank02", "EUR",
      encode_fields(Amendment{compute_transfer_digest(listed.get_fields()), Priority::normal}))});
  EXPECT_EQ(advance_time(), (Entries{"a settled", "b settled"}));
}

TEST_F(QueueRulesTest, UrgentPaymentBlocksQueuedOnesButNotPlainOnes) {
  EXPECT_EQ(commit_requests({make_queued("normal", "bank01", "bank02", 12),
                             make_queued("small", "bank01", "bank02", 1),
                             make_queued("urgent", "bank01", "bank02", 15, Priority::urgent),
                             make_queued("blocked", "bank01", "bank02", 1, Priority::high),
                             make_transfer("plain", "bank01", "bank02", 1)}),
            (Entries{"normal queued", "small settled", "urgent queued", "blocked queued", "plain settled"}));
  EXPECT_EQ(commit_requests({make_transfer("credit", "bank03", "bank01", 10)}),
            (Entries{"credit settled", "urgent settled", "blocked settled"}));
}

TEST_F(QueueRulesTest, CancelledHeadReleasesItsQueue) {
  const TestTransfer head = make_queued("head", "bank01", "bank02", 50, Priority::high);
  commit_requests({head, make_queued("next", "bank01", "bank02", 5)});
  const Bytes payload = encode_fields(compute_digest(head));
  EXPECT_EQ(commit_requests({make_command(Operation::cancel_payment, "creditor", "bank02", "EUR", payload),
                             make_command(Operation::cancel_payment, "first", "bank01", "EUR", payload),
                             make_command(Operation::cancel_payment, "second", "bank01", "EUR", payload)}),
            (Entries{"creditor payment not open", "first settled", "second payment not open",
                     "head cancelled", "next settled"}));
}

TEST_F(QueueRulesTest, PaymentSettlesAtItsExpiryButNotLater) {
  commit_requests({make_queued("a", "bank01", "bank02", 11, Priority::normal, test_time + 5),
                   make_queued("b", "bank02", "bank03", 25, Priority::normal, test_time + 5)});
  ledgers_.time += 5;
  EXPECT_EQ(commit_requests({make_transfer("first", "bank03", "bank01", 1)}),
            (Entries{"first settled", "a settled"}));
  ledgers_.time += 1;
  EXPECT_EQ(commit_requests({make_transfer("second", "bank03", "bank02", 9)}),
            (Entries{"second settled", "b insufficient funds"}));
}

TEST_F(QueueRulesTest, LifetimeHasADefaultAndALimit) {
  constexpr Timestamp one_day = 86'400 * one_second;
  EXPECT_EQ(
      commit_requests(
          {make_queued("default", "bank01", "bank02", 11),
           make_queued("limit", "bank01", "bank02", 11, Priority::normal, test_time + 400 * one_day),
           make_queued("beyond", "bank01", "bank02", 11, Priority::normal, test_time + 400 * one_day + 1)}),
      (Entries{"default queued", "limit queued", "beyond queue limit reached"}));
  EXPECT_EQ(advance_time(one_day), Entries{});
  EXPECT_EQ(advance_time(1), Entries{"default insufficient funds"});
}

TEST_F(QueueRulesTest, RetryAfterTheDuplicateWindowGetsNoEntry) {
  commit_requests({make_queued("a", "bank01", "bank02", 11)});
  advance_time(60 * one_second);
  const SharedBatch retry = make_owner_batch({make_queued("a", "bank01", "bank02", 11)});
  EXPECT_EQ(ledgers_.commit_batches({retry}).results.front().disposition, Disposition::reference_used);
}

TEST_F(QueueRulesTest, BacklogOfOneMemberIsBoundedAndDelaysNoOther) {
  std::vector<TestTransfer> payments;
  payments.reserve(201);
  for (int count = 0; count < 200; ++count)
    payments.push_back(
        make_queued(std::to_string(count), "bank01", "bank02", 11, Priority::normal, test_time));
  payments.push_back(make_queued("other", "bank03", "bank02", 11, Priority::normal, test_time));
  commit_requests(payments);
  const Entries entries = advance_time();
  EXPECT_EQ(entries.size(), 64);
  EXPECT_EQ(entries.at(1), "other insufficient funds");
  EXPECT_TRUE(ledgers_.get_ledger().get_scheduler_status().has_backlog);
}

TEST_F(QueueRulesTest, RecoveryPausesPaymentsUntilThatPauseIsResumed) {
  commit_requests({make_queued("a", "bank01", "bank02", 11)});
  // No checkpoint follows the credit, so the resume checkpoint is the first chance to settle.
  ledgers_.commit_batches({make_owner_batch({make_transfer("credit", "bank03", "bank01", 5)})}, false);
  ledgers_.recover_ledger();
  const uint64_t first_pause_id = ledgers_.get_ledger().list_committed_payments({"bank01"}).pause_id;
  ledgers_.recover_ledger();
  ledgers_.restart_follower();
  const auto make_resume = [](std::string reference, uint64_t pause_id) {
    return make_command(Operation::resume_payments, std::move(reference), "bank01", "EUR",
                        encode_fields(pause_id));
  };
  EXPECT_EQ(advance_time(), Entries{});
  EXPECT_EQ(commit_requests({make_resume("old", first_pause_id)}), Entries{"old payment not open"});
  const OpenPaymentsAnswer list = ledgers_.get_ledger().list_committed_payments({"bank01"});
  EXPECT_EQ(list.payments.at(0).state, PaymentState::paused);
  EXPECT_EQ(commit_requests({make_resume("new", list.pause_id)}), (Entries{"new settled", "a settled"}));
}

TEST_F(QueueRulesTest, PaymentThatARecoveryMayHaveLostWaitsForAResumption) {
  // The lost replicas' clocks were 8 s ahead of the recovery's.
  TestTransfer lost = make_queued("lost", "bank01", "bank02", 1);
  lost.created_at += 8 * one_second;
  ledgers_.recover_ledger();
  ledgers_.restart_follower();
  ledgers_.time += 10 * one_second;
  EXPECT_EQ(commit_requests({make_queued("undated", "bank01", "bank02", 1)}), Entries{"undated queued"});
  const uint64_t first_pause_id = get_pause_id("bank01");
  EXPECT_EQ(commit_requests({make_resumption("first", "bank01", first_pause_id)}),
            (Entries{"first settled", "undated settled"}));
  ledgers_.time += one_second;
  EXPECT_EQ(commit_requests({make_queued("new", "bank01", "bank02", 1), lost,
                             make_resumption("stale", "bank01", first_pause_id)}),
            (Entries{"new settled", "lost queued", "stale payment not open"}));
  EXPECT_EQ(commit_requests({make_resumption("second", "bank01", get_pause_id("bank01"))}),
            (Entries{"second settled", "lost settled"}));
}

TEST_F(QueueRulesTest, RecoveryPausesOnlyTheMembersThatJoinWithinADuplicateWindow) {
  ledgers_.recover_ledger();
  for (const size_t count : {4, 5}) {
    ledgers_.change_configuration([&](Configuration& configuration) {
      configuration.members.push_back(make_queue_genesis(count, 10).members.back());
    });
    advance_time(30 * one_second);
  }
  EXPECT_NE(get_pause_id("bank04"), 0);
  EXPECT_EQ(get_pause_id("bank05"), 0);
  EXPECT_EQ(
      commit_requests({make_queued("a", "bank04", "bank01", 1), make_queued("b", "bank05", "bank01", 1)}),
      (Entries{"a queued", "b settled"}));
}

TEST_F(QueueRulesTest, PaymentThatHasExpiredByTheClocksWaitsUntilTheTimesAgree) {
  const Timestamp expires_at = ledgers_.time + 5 * one_second;
  commit_requests({make_queued("loan", "bank01", "bank03", 11, Priority::normal, expires_at)});
  ledgers_.clock_time = expires_at + 1;
  EXPECT_EQ(commit_requests({make_transfer("credit", "bank03", "bank01", 5)}), Entries{"credit settled"});
  EXPECT_EQ(advance_time(), Entries{});
  ledgers_.clock_time = 0;
  EXPECT_EQ(advance_time(), Entries{"loan settled"});
}

TEST_F(QueueRulesTest, NettingFollowsTheClocksWhileLedgerTimeStands) {
  commit_requests({make_queued("a", "bank01", "bank02", 100),
                   make_queued("late", "bank03", "bank01", 100, Priority::normal, ledgers_.time)});
  commit_requests({make_queued("b", "bank02", "bank01", 100), make_queued("c", "bank01", "bank03", 100)});
  ledgers_.clock_time = ledgers_.time + one_second;
  EXPECT_EQ(commit_requests({}), (Entries{"a settled", "b settled"}));
}

TEST_F(QueueRulesTest, SuspendedMemberIsResumedOnlyOnceItsPaymentsAreRejected) {
  std::vector<TestTransfer> payments;
  for (int number = 0; number < 100; ++number)
    payments.push_back(make_queued(std::to_string(number), "bank01", "bank02", 100));
  commit_requests(payments);
  const auto set_suspension = [this](bool is_suspended) {
    ledgers_.change_configuration(
        [=](Configuration& configuration) { configuration.members.front().is_suspended = is_suspended; });
  };
  set_suspension(true);
  EXPECT_EQ(advance_time().size(), 64);
  EXPECT_ERROR(set_suspension(false), invalid_argument, "has open payments");
  EXPECT_EQ(advance_time().back(), "99 blocked account");
  set_suspension(false);
}

TEST_F(QueueRulesTest, NettingOverflowsNoBalance) {
  std::vector<TestTransfer> payments;
  for (int count = 0; count < 12; ++count) {
    payments.push_back(make_queued(std::to_string(count), "bank01", "bank02", max_amount_minor));
    payments.push_back(make_queued(std::to_string(count), "bank02", "bank01", max_amount_minor));
  }
  EXPECT_EQ(commit_requests(payments).size(), 24 + 18);
  EXPECT_EQ(advance_time().size(), 6);
}

TEST_F(QueueRulesTest, FollowerRefusesAFrameWithOtherScheduledEntries) {
  const std::vector batches{make_owner_batch({make_queued("a", "bank01", "bank02", 100)}),
                            make_owner_batch({make_queued("b", "bank02", "bank01", 100)})};
  ledgers_.commit_batches(batches);
  FrameContent content = *ledgers_.get_last_frame();
  ASSERT_EQ(content.scheduled_entries.size(), 2);
  std::swap(content.scheduled_entries[0], content.scheduled_entries[1]);
  Ledger follower(make_queue_genesis(3, 10), 1);
  EXPECT_ERROR(reexecute_frame(follower, *encode_frame(content), {batches}), invalid_argument,
               "other results");
  EXPECT_EQ(follower.get_scheduler_status().open_payment_count, 0);
}

TEST_F(QueueRulesTest, RootTellsATransferFromAScheduledEntry) {
  const FrameOutput output =
      ledgers_.commit_batches({make_owner_batch({make_transfer("a", "bank01", "bank02")})});
  FrameContent content = *ledgers_.get_last_frame();
  content.results = {};
  content.scheduled_entries.emplace_back(
      encode_fields(std::get<TransferBody>(parse_leaf(output.leaves.get_leaf(0)).body)));
  const LeafList leaves = build_frame_leaves(content, {});
  EXPECT_EQ(hash_leaf(leaves.get_leaf(0)), hash_leaf(output.leaves.get_leaf(0)));
  EXPECT_NE(hash_leaf(leaves.get_leaf(1)), hash_leaf(output.leaves.get_leaf(1)));
}

TEST_F(QueueRulesTest, OptionsNeedRulesVersion2AndAreSigned) {
  TestTransfer transfer = make_queued("a", "bank01", "bank02", 100);
  const SharedBatch batch = make_owner_batch({transfer});
  EXPECT_FALSE(is_batch_authorized(make_genesis(3, 10, 20), *batch));
  EXPECT_EQ(parse_batch(batch->encoded)->items.front().condition, transfer.condition);
  transfer.condition.options->priority = Priority::urgent;
  EXPECT_NE(make_owner_batch({transfer})->root, batch->root);
  transfer.condition.is_checked = false;
  EXPECT_ERROR(make_owner_batch({transfer}), invalid_argument, "options require is_checked");
  EXPECT_ERROR(make_owner_batch({make_command(Operation::cancel_payment, "c", "bank01", "EUR", {})}),
               invalid_argument, "expected 32");
}

TEST_F(QueueRulesTest, LeafKindFollowsFromTheOutcome) {
  const auto parse_with = [](EntryKind kind, Outcome outcome) {
    Bytes encoded;
    append_leaf({.kind = kind, .body = TransferBody{.result = {outcome}}}, encoded);
    parse_leaf(encoded);
  };
  parse_with(EntryKind::event, Outcome::queued);
  EXPECT_ERROR(parse_with(EntryKind::event, Outcome::settled), invalid_argument, "cannot have");
  EXPECT_ERROR(parse_with(EntryKind::transfer, Outcome::queued), invalid_argument, "cannot have");
}

}  // namespace
}  // namespace lemark
