// From rules version 2 on, each leaf shows the configuration under which its transfer has entered the ledger.

#include "receipt/leaf_salt.h"
#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

SharedBatch make_plain_batch(size_t transfer_count) {
  std::vector<TestTransfer> transfers;
  transfers.reserve(transfer_count);
  for (size_t index = 0; index < transfer_count; ++index)
    transfers.push_back(make_transfer(std::to_string(index), "bank01", "bank02", index % 2));
  return make_test_batch("bank01", transfers);
}

TEST(ConfigurationCountTest, FinalLeavesNameTheirOpeningsAcrossSnapshotsAndRecoveries) {
  constexpr uint64_t change_count = 9;
  QueueLedgers ledgers(make_queue_genesis(3, 10));
  for (uint64_t number = 0; number <= change_count; ++number) {
    if (number == 3) ledgers.restart_follower();
    if (number == change_count) {
      ledgers.recover_ledger();
    } else if (number > 0) {
      ledgers.change_configuration([](Configuration& next) { ++next.duplicate_window_seconds; });
    }
    TestTransfer payment = make_transfer(std::to_string(number), "bank01", "bank02", 1000);
    payment.condition = {.is_checked = true, .deadline = test_time + one_second, .options = PaymentOptions{}};
    ledgers.commit_batches({make_owner_batch({payment})});
  }
  ledgers.time += 2 * one_second;
  const LeafList leaves = ledgers.commit_batches({}).leaves;
  ASSERT_EQ(leaves.size(), change_count + 2);
  for (uint64_t number = 0; number <= change_count; ++number) {
    const auto body = std::get<TransferBody>(parse_leaf(leaves.get_leaf(number)).body);
    EXPECT_EQ(body.fields.reference, std::to_string(number));
    EXPECT_EQ(find_opening_configuration_number(body, *ledgers.get_ledger().get_configuration()), number);
  }
}

TEST(ConfigurationCountTest, PlainLeavesHaveTheCountOneInEachFrameVersion) {
  constexpr size_t transfer_count = 64;
  const Configuration genesis = make_queue_genesis(3, 1000);
  const SharedBatch batch = make_plain_batch(transfer_count);
  for (const FormatVersion version : {guarded_format_version, format_version_4}) {
    const FrameInput input{.term = 1,
                           .ledger_time = test_time,
                           .batches = {&batch, 1},
                           .salt_key = SaltKey{},
                           .version = version};
    const FrameOutput output = Ledger(genesis, 1).execute_frame(input);
    ASSERT_EQ(output.leaves.size(), transfer_count);
    std::set<int64_t> salts;
    for (size_t offset = 0; offset < transfer_count; ++offset) {
      const auto body = std::get<TransferBody>(parse_leaf(output.leaves.get_leaf(offset)).body);
      EXPECT_EQ(find_opening_configuration_number(body, genesis), 0);
      salts.insert(body.result.detail);
    }
    EXPECT_EQ(salts.size(), transfer_count);
  }
}

TEST(ConfigurationCountTest, DecodesEachCountAndRefusesInvalidOnes) {
  Configuration executing = make_queue_genesis(1, 0);
  executing.number = UINT32_MAX - 1;
  TransferBody body{{.operation = Operation::transfer}};
  for (const uint64_t count : {1U, 2U, 3U, 4U, 127U, 128U, UINT32_MAX}) {
    add_salt(body, {}, 1, count);
    EXPECT_EQ(find_opening_configuration_number(body, executing), executing.number + 1 - count);
  }
  --executing.number;
  EXPECT_EQ(find_opening_configuration_number(body, executing), std::nullopt);
  body.result.detail = UINT32_MAX;
  EXPECT_EQ(find_opening_configuration_number(body, executing), std::nullopt);
  executing.rules_version = 1;
  EXPECT_EQ(find_opening_configuration_number(body, executing), executing.number);
}

TEST(ConfigurationCountTest, ModelRefusesAPlainLeafThatClaimsToHaveWaited) {
  const Configuration genesis = make_queue_genesis(3, 1000);
  const SharedBatch batch = make_plain_batch(2);
  const FrameOutput output = Ledger(genesis, 1)
                                 .execute_frame({.term = 1,
                                                 .ledger_time = test_time,
                                                 .batches = {&batch, 1},
                                                 .salt_key = SaltKey{},
                                                 .version = format_version_4});
  Leaf leaf = parse_leaf(output.leaves.get_leaf(0));
  ExecutionModel(genesis).check_leaf(KeyedLeaf(leaf, format_version_4, {}));
  add_salt(std::get<TransferBody>(leaf.body), {}, leaf.id.index, /*configuration_count=*/2);
  EXPECT_THROW(ExecutionModel(genesis).check_leaf(KeyedLeaf(leaf, format_version_4, {})), ModelViolation);
}

}  // namespace
}  // namespace lemark
