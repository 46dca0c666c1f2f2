// The rules on keys that generated histories do not reach, or check only in one direction.

#include "receipt/batch_signatures.h"
#include "testing/error_matchers.h"
#include "testing/test_keys.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

class KeyRulesTest : public testing::Test {
 protected:
  // Returns the description of the outcome, or "unauthorized".
  std::string execute_request(std::string_view key_name, TestTransfer request) {
    request.created_at = ledgers_.time;
    const TransferResult result =
        ledgers_.commit_batches({sign_delegated_batch(key_name, {request})}).results.at(0);
    if (result.disposition == Disposition::unauthorized) return "unauthorized";
    return std::string(result.disposition == Disposition::appended ? describe_outcome(result.result.outcome)
                                                                   : "skipped");
  }
  std::string add_key(const KeyGrant& grant, uint64_t recovery_id = 0) {
    return execute_request("bank01",
                           make_add_key_command("bank01", create_reference(), "bank01", grant, recovery_id));
  }
  std::string pay_amount(std::string_view key_name, uint64_t amount_minor) {
    return execute_request(key_name, make_transfer(create_reference(), "bank01", "bank02", amount_minor));
  }
  std::string create_reference() { return fmt::format("request-{}", request_count_++); }

  QueueLedgers ledgers_{make_queue_genesis(2, 100)};
  size_t request_count_ = 0;
};

TEST_F(KeyRulesTest, DailyLimitCountsSettledAndQueuedPaymentsOfOneUtcDay) {
  ASSERT_EQ(add_key(make_test_grant("payer", {KeyRole::submit}, {{"EUR", 150, 200}})), "settled");
  EXPECT_EQ(pay_amount("payer", 151), "limit of the key exceeded");
  EXPECT_EQ(pay_amount("payer", 150), "insufficient funds");
  TestTransfer queued = make_transfer("queued", "bank01", "bank02", 150);
  queued.condition = {.is_checked = true, .deadline = ledgers_.time, .options = PaymentOptions()};
  EXPECT_EQ(execute_request("payer", queued), "queued");
  ledgers_.restart_follower();
  ledgers_.time = test_time + 16 * 3600 * one_second - 1;
  EXPECT_EQ(pay_amount("payer", 51), "limit of the key exceeded");
  EXPECT_EQ(pay_amount("payer", 50), "settled");
  EXPECT_EQ(pay_amount("payer", 1), "limit of the key exceeded");
  ++ledgers_.time;
  EXPECT_EQ(pay_amount("payer", 1), "settled");
}

TEST_F(KeyRulesTest, RevocationStopsTheNextBatchOfItsFrame) {
  const KeyGrant grant = make_test_grant("payer", {KeyRole::submit});
  const auto make_payment = [](const char* reference) {
    return sign_delegated_batch("payer", {make_transfer(reference, "bank01", "bank02")});
  };
  const FrameOutput output = ledgers_.commit_batches(
      {make_payment("early"),
       sign_delegated_batch("bank01", {make_add_key_command("bank01", "add", "bank01", grant)}),
       make_payment("valid"),
       sign_delegated_batch("bank01", {make_key_command(Operation::revoke_key, "bank01", "revoke",
                                                        encode_fields(KeyRevocation{grant.public_key}))}),
       make_payment("late")});
  using enum Disposition;
  EXPECT_TRUE(std::ranges::equal(output.results,
                                 std::array{unauthorized, appended, appended, appended, unauthorized}, {},
                                 &TransferResult::disposition));
  EXPECT_EQ(add_key(grant), "key already used");
}

TEST_F(KeyRulesTest, RotationEndsAKeyForGood) {
  ASSERT_EQ(add_key(make_test_grant("payer", {KeyRole::submit})), "settled");
  ASSERT_EQ(execute_request("bank02", make_add_key_command("bank02", "add", "bank02",
                                                           make_test_grant("other", {KeyRole::submit}))),
            "settled");
  EXPECT_EQ(pay_amount("other", 1), "unauthorized");
  // The second change restores the configuration keys.
  for (int count = 0; count < 2; ++count) {
    ledgers_.change_configuration([](Configuration& configuration) {
      std::swap(configuration.members[0].public_key, configuration.members[1].public_key);
    });
    ledgers_.restart_follower();
    EXPECT_EQ(execute_request("payer", make_transfer("theft", "bank02", "bank01")), "unauthorized");
    EXPECT_EQ(pay_amount("payer", 1), "unauthorized");
    EXPECT_EQ(ledgers_.get_ledger().list_committed_keys({"bank01"}).keys.at(0).state, KeyState::superseded);
  }
}

TEST_F(KeyRulesTest, NettingOmitsTheCompromisedPaymentsThatARunHasNotEnded) {
  const KeyGrant grant = make_test_grant("stolen", {KeyRole::submit});
  ASSERT_EQ(add_key(grant), "settled");
  const auto make_queued_transfer = [this](const char* debtor, const char* creditor) {
    TestTransfer transfer = make_transfer(create_reference(), debtor, creditor, 1000);
    transfer.condition = {.is_checked = true, .options = PaymentOptions()};
    return transfer;
  };
  std::vector<TestTransfer> thefts(2 * ExecutionLimits().scheduler_step_count);
  std::ranges::generate(thefts, [&] { return make_queued_transfer("bank01", "bank02"); });
  ledgers_.commit_batches({sign_delegated_batch("stolen", thefts)});
  ledgers_.time += one_second;
  const Bytes revocation = encode_fields(KeyRevocation{grant.public_key, /*is_compromised=*/true});
  ledgers_.commit_batches({sign_delegated_batch("bank02", {make_queued_transfer("bank02", "bank01")}),
                           sign_delegated_batch("bank01", {make_key_command(Operation::revoke_key, "bank01",
                                                                            "revoke", revocation)})});
  const std::vector<ListedPayment> payments =
      ledgers_.get_ledger().list_committed_payments({"bank01"}).payments;
  EXPECT_EQ(std::ranges::count(payments, PaymentState::cancelling, &ListedPayment::state), thefts.size() / 2);
  ledgers_.commit_batches({});
  EXPECT_EQ(ledgers_.get_ledger().get_scheduler_status().open_payment_count, 1);
  EXPECT_TRUE(std::ranges::none_of(ledgers_.get_leaves(), is_settled_transfer));
}

TEST_F(KeyRulesTest, ApprovalPaysOnceEvenAfterTheDuplicateWindow) {
  ASSERT_EQ(add_key(make_test_grant("payer", {KeyRole::submit},
                                    {{.currency = "EUR", .approval_threshold_minor = 5}})),
            "settled");
  ASSERT_EQ(add_key(make_test_grant("approver", {KeyRole::approve})), "settled");
  EXPECT_EQ(pay_amount("payer", 5), "settled");
  EXPECT_EQ(pay_amount("payer", 6), "no valid approval");
  TestTransfer approved = approve_request("approver", make_transfer("rent", "bank01", "bank02", 6));
  EXPECT_EQ(execute_request("payer", approved), "settled");
  ledgers_.time += 60 * one_second;
  EXPECT_EQ(execute_request("payer", approved), "skipped");
  approved.condition.is_checked = false;
  EXPECT_ERROR(sign_delegated_batch("payer", {approved}), invalid_argument, "requires is_checked");
}

TEST_F(KeyRulesTest, RequestFromBeforeARecoveryAddsNoKey) {
  ledgers_.recover_ledger();
  const KeyGrant grant = make_test_grant("payer", {KeyRole::submit});
  EXPECT_EQ(add_key(grant), "transaction forbidden");
  EXPECT_EQ(add_key(grant, ledgers_.get_ledger().list_committed_keys({"bank01"}).recovery_id), "settled");
  EXPECT_EQ(pay_amount("payer", 1), "settled");
}

TEST_F(KeyRulesTest, KeyCountIsLimitedPerConfigurationKey) {
  std::vector<SharedBatch> batches;
  for (size_t index = 0; index < 1024; ++index) {
    const KeyGrant grant = make_test_grant(fmt::format("key{}", index), {KeyRole::read});
    batches.push_back(sign_delegated_batch(
        "bank01", {make_add_key_command("bank01", create_reference(), "bank01", grant)}));
  }
  ledgers_.commit_batches(batches);
  KeyGrant grant = make_test_grant(std::string(max_key_name_bytes, 'k'), {KeyRole::submit});
  for (char letter = 'A'; grant.limits.size() < max_key_currency_count; ++letter)
    grant.limits.push_back({std::string(3, letter), 1, 1, 1});
  EXPECT_EQ(add_key(grant), "too many keys");
  ledgers_.change_configuration([](Configuration& configuration) {
    configuration.members[0].public_key = make_test_key("rotated").get_public_key();
  });
  EXPECT_EQ(execute_request("rotated", make_add_key_command("bank01", "last", "rotated", grant)), "settled");
  ledgers_.restart_follower();
  const KeysAnswer page = ledgers_.get_follower().list_committed_keys({"bank01"});
  ASSERT_TRUE(page.has_more);
  EXPECT_EQ(page.keys.back().state, KeyState::superseded);
  EXPECT_EQ(ledgers_.get_follower()
                .list_committed_keys({"bank01", page.keys.back().index})
                .keys.at(0)
                .certificate.grant,
            grant);
}

TEST(KeyBatchTest, InnerSignaturesMustVerify) {
  const auto expect_bad_signature = [](const std::vector<TestTransfer>& requests, const char* message) {
    const std::array batches{sign_delegated_batch("bank01", requests)};
    EXPECT_ERROR(verify_batch_signature(test_origin, *batches[0]), bad_signature, message);
    EXPECT_ERROR(verify_batch_signatures(test_origin, batches), bad_signature, message);
  };
  const TestTransfer approved = approve_request("approver", {});
  verify_batch_signature(test_origin, *sign_delegated_batch("bank01", {approved}));
  TestTransfer altered = approved;
  ++altered.amount_minor;
  expect_bad_signature({approved, altered}, "the approval is not for");
  Approval extended = *approved.condition.approval;
  --extended.list.expires_at;
  altered = approved;
  altered.condition.approval = SharedApproval(extended);
  expect_bad_signature({approved, altered}, "the signature of the approval");
  TestTransfer addition =
      make_add_key_command("bank02", "add", "bank01", make_test_grant("key", {KeyRole::read}));
  addition.debtor_account = "bank01";
  expect_bad_signature({addition}, "certificate");
}

TEST(KeyBatchTest, ChangeOfKeysIsAloneAndSignedByItsIssuer) {
  KeyGrant grant = make_test_grant("key", {KeyRole::read});
  const TestTransfer addition = make_add_key_command("bank01", "add", "bank01", grant);
  EXPECT_ERROR(sign_delegated_batch("bank01", {TestTransfer(), addition}), invalid_argument, "expected 1");
  EXPECT_ERROR(sign_delegated_batch("administrator", {addition}), invalid_argument, "issuer_key");
  grant.public_key = {};
  EXPECT_ERROR(sign_delegated_batch("bank01", {make_add_key_command("bank01", "add", "bank01", grant)}),
               invalid_argument, "weak");
}

}  // namespace
}  // namespace lemark
