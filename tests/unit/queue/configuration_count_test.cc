#include "receipt/leaf_salt.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

// QueueLedgers writes frames of version 4, and its execution model checks the count of every leaf.
TEST(ConfigurationCountTest, FinalLeavesCountTheConfigurationsOfTheirWait) {
  QueueLedgers ledgers(make_queue_genesis(3, 10));
  const auto open_payment = [&](const std::string& reference) {
    TestTransfer payment = make_transfer(reference, "bank01", "bank02", 1000);
    TestTransfer sibling = make_transfer(reference + " sibling", "bank01", "bank03", 1000);
    payment.created_at = sibling.created_at = ledgers.time;
    payment.condition = {
        .is_checked = true, .deadline = test_time + 5 * one_second, .options = PaymentOptions{}};
    ledgers.commit_batches({make_owner_batch({payment, sibling})});
  };
  open_payment("4");
  ledgers.change_configuration(
      [](Configuration& next) { next.rules_version = configuration_count_rules_version; });
  const size_t first_counted_offset = ledgers.get_leaves().size();
  open_payment("3");
  ledgers.recover_ledger();
  ledgers.restart_follower();
  open_payment("2");
  ledgers.change_configuration([](Configuration& next) { ++next.duplicate_window_seconds; });
  open_payment("1");
  ledgers.time += 6 * one_second;
  ledgers.commit_batches({});

  size_t final_leaf_count = 0;
  for (const Leaf& leaf : std::span(ledgers.get_leaves()).subspan(first_counted_offset)) {
    const auto* body = std::get_if<TransferBody>(&leaf.body);
    if (body == nullptr) continue;
    const bool is_final = leaf.kind == EntryKind::transfer && body->fields.reference.size() == 1;
    final_leaf_count += is_final ? 1 : 0;
    EXPECT_NE(body->result.detail, 0);
    EXPECT_EQ(std::to_string(read_configuration_count(*body)), is_final ? body->fields.reference : "1");
  }
  EXPECT_EQ(final_leaf_count, 4);
}

TEST(ConfigurationCountTest, SaltKeepsEachCountAndStaysSecret) {
  TransferBody body;
  body.fields.operation = Operation::transfer;
  for (const uint64_t count : {1U, 2U, 3U, 4U, 1000U, 1U << 16}) {
    std::set<int64_t> salts;
    for (LogIndex index = 1; index <= 20; ++index) {
      add_salt(body, SaltKey{}, index, count);
      EXPECT_EQ(read_configuration_count(body), count);
      salts.insert(body.result.detail);
    }
    EXPECT_EQ(salts.size(), 20);
  }
  body.result.detail = 1;
  EXPECT_EQ(read_configuration_count(body), 0);
}

}  // namespace
}  // namespace lemark
