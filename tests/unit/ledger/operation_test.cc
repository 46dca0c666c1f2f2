#include <gtest/gtest.h>

#include "ledger/frame_state.h"
#include "operations/operation_table.h"
#include "testing/error_matchers.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

TEST(OperationTableTest, ListsEachOperationAtItsNumber) {
  for (size_t index = 0; index < operation_table.size(); ++index) {
    const OperationDefinition& definition = *operation_table[index];
    SCOPED_TRACE(definition.name);
    EXPECT_EQ(&get_operation_definition(definition.operation), &definition);
    EXPECT_EQ(std::ranges::count(operation_table, definition.name, &OperationDefinition::name), 1);
    EXPECT_LE(definition.rules_version, max_rules_version);
  }
  for (const size_t number : {size_t{0}, operation_table.size() + 1, size_t{255}})
    EXPECT_ERROR(get_operation_definition(static_cast<Operation>(number)), invalid_argument,
                 "unknown operation");
}

TEST(OperationTableTest, BatchOfALaterRulesVersionGetsNoEntry) {
  Configuration genesis = make_genesis(2, 100, 100);
  SignedBatch batch = *make_test_batch("bank01", {make_transfer("a", "bank01", "bank02")});
  EXPECT_EQ(batch.rules_version, 1);
  batch.rules_version = 2;
  const std::array<SharedBatch, 1> batches{std::make_shared<SignedBatch>(batch)};
  EXPECT_EQ(Ledger(genesis, 1).execute_frame({1, test_time, {}, batches}).entry_count, 0);
  genesis.rules_version = 2;
  EXPECT_TRUE(is_batch_authorized(genesis, batch));
}

class FrameStateTest : public testing::Test {
 protected:
  FrameStateTest() { accounts_.apply_configuration(genesis_); }

  HashedAccountName hash_name(std::string_view name) const {
    return {name, accounts_.hash_account(name, "EUR")};
  }
  std::optional<AccountView> find_account(std::string_view name) const {
    return state_.find_account(hash_name(name), "EUR");
  }
  ExecutionResult execute_request(Operation operation, std::string_view debtor,
                                  std::string_view creditor = "", uint64_t amount_minor = 0) {
    return execute_operation(
        state_, {"bank01", hash_name(debtor), hash_name(creditor), "EUR", amount_minor, operation});
  }

  const Configuration genesis_ = make_genesis(2, 100, 100);
  AccountTable accounts_{1};
  LedgerTables tables_{1};
  std::vector<Movement> movements_;
  FrameState state_{genesis_, accounts_, tables_, movements_};
};

TEST_F(FrameStateTest, MemberOwnsOnlyItsNameAndItsLabels) {
  for (const char* name : {"bank01", "bank01/", "bank01/a/b"})
    EXPECT_EQ(execute_request(Operation::open_account, name).outcome, Outcome::settled) << name;
  for (const char* name : {"bank0", "bank011", "bank011/a", "bank02/bank01", "/bank01"})
    EXPECT_EQ(execute_request(Operation::open_account, name).outcome, Outcome::forbidden) << name;
}

TEST_F(FrameStateTest, SavepointUndoesLaterChangesOfAccountsAndTables) {
  KeyedTable<StreamSlot>& streams = state_.get_table<StreamSlot>();
  const PermanentKey key{1, 2};
  ASSERT_EQ(execute_request(Operation::transfer, "bank01", "bank02", 10),
            (ExecutionResult{Outcome::settled, 1, 1}));
  streams.store_record({.key = 1, .sequence = 5});
  streams.store_record({.key = 2, .sequence = 6});
  const FrameSavepoint savepoint = state_.get_savepoint();

  ASSERT_EQ(execute_request(Operation::open_account, "bank01/a").outcome, Outcome::settled);
  ASSERT_EQ(execute_request(Operation::transfer, "bank01", "bank01/a", 90).outcome, Outcome::settled);
  streams.store_record({.key = 1, .sequence = 7});
  const FrameSavepoint inner_savepoint = state_.get_savepoint();
  streams.erase_record(2);
  streams.store_record({.key = 3});
  tables_.store_key(KeySet::names, key, 1);
  ASSERT_EQ(execute_request(Operation::transfer, "bank01/a", "bank02", 1).outcome, Outcome::settled);
  ASSERT_EQ(execute_request(Operation::transfer, "bank01", "bank02", 1).outcome, Outcome::insufficient_funds);

  state_.roll_back_to(inner_savepoint);
  EXPECT_EQ(find_account("bank01/a")->balance_minor, 90);
  EXPECT_EQ(streams.find_record(1)->sequence, 7);
  EXPECT_EQ(streams.find_record(2)->sequence, 6);
  EXPECT_EQ(streams.find_record(3), nullptr);
  EXPECT_EQ(tables_.find_key(KeySet::names, key), nullptr);

  state_.roll_back_to(savepoint);
  EXPECT_FALSE(find_account("bank01/a"));
  EXPECT_EQ(streams.find_record(1)->sequence, 5);
  EXPECT_EQ(movements_.size(), 1);
  // The sequence numbers continue without a gap.
  EXPECT_EQ(execute_request(Operation::transfer, "bank01", "bank02", 90),
            (ExecutionResult{Outcome::settled, 2, 2}));
  EXPECT_EQ(execute_request(Operation::close_statement, "bank01"),
            (ExecutionResult{Outcome::settled, 2, 0, -100}));
}

}  // namespace
}  // namespace lemark
