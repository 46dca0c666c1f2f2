#include "ledger/ledger.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

constexpr uint64_t debit_cap = 1000;
constexpr uint64_t window_seconds = 100;
constexpr Timestamp window = window_seconds * one_second;

TransferResult make_retry(int64_t index) { return {Disposition::retry, {.detail = index}}; }
TransferResult make_duplicate(int64_t index) {
  return {Disposition::appended, {.outcome = Outcome::duplicate, .detail = index}};
}

class LedgerTest : public testing::Test {
 protected:
  FrameOutput execute_batches(const std::vector<SharedBatch>& batches) {
    return ledger_.execute_frame({.term = 1, .ledger_time = time_, .batches = batches});
  }
  TransferResult execute_transfer(const TestTransfer& transfer, std::string_view member = "bank01") {
    return execute_batches({make_test_batch(member, {transfer})}).results.at(0);
  }
  Outcome execute_for_outcome(const TestTransfer& transfer, std::string_view member = "bank01") {
    const TransferResult result = execute_transfer(transfer, member);
    EXPECT_EQ(result.disposition, Disposition::appended);
    return result.result.outcome;
  }
  LogIndex get_last_index() const { return ledger_.get_tree().get_size() - 1; }
  int64_t commit_and_get_balance(std::string_view account) {
    ledger_.commit_through(get_last_index());
    return ledger_.find_committed_account(account, "EUR").value().balance_minor;
  }

  Ledger ledger_{make_genesis(3, debit_cap, window_seconds), 7};
  Timestamp time_ = test_time;
};

TEST_F(LedgerTest, SettlesUpToTheDebitCap) {
  EXPECT_EQ(execute_transfer({.reference = "a", .amount_minor = debit_cap}).result,
            (ExecutionResult{Outcome::settled, 1, 1}));
  EXPECT_EQ(execute_for_outcome({.reference = "b"}), Outcome::insufficient_funds);
  EXPECT_EQ(commit_and_get_balance("bank01"), -1000);
  EXPECT_EQ(commit_and_get_balance("bank02"), 1000);
}

TEST_F(LedgerTest, ExecutesABatchOnlyWhileItsCheckTimeIsInTheWindow) {
  const auto execute_checked = [&](const std::string& reference, Timestamp check_time) {
    return execute_batches(
               {make_test_batch("bank01", {{.reference = reference}, {.reference = reference + "2"}},
                                {check_time, {true, false}})})
        .results;
  };
  const std::vector<TransferResult> expired(2, {Disposition::check_expired});
  EXPECT_EQ(execute_checked("a", time_ - window - 1), expired);
  EXPECT_EQ(execute_checked("a", time_ + 1), expired);
  EXPECT_EQ(execute_checked("a", time_ - window).at(0).disposition, Disposition::appended);
  EXPECT_EQ(execute_checked("a", 0), (std::vector{make_retry(1), make_retry(2)}));
  EXPECT_EQ(commit_and_get_balance("bank01"), -200);
}

TEST_F(LedgerTest, RetainsACheckedReferenceFromItsLedgerTime) {
  const auto execute_at = [&](Timestamp created_at) {
    return execute_batches({make_test_batch("bank01",
                                            {{.reference = "a", .created_at = created_at},
                                             {.reference = "b", .created_at = created_at}},
                                            {test_time, {true, false}})})
        .results;
  };
  execute_at(test_time - window);
  time_ += window;
  const std::vector<TransferResult> results = execute_at(time_);
  EXPECT_EQ(results.at(0), make_duplicate(1));
  EXPECT_EQ(results.at(1).result.outcome, Outcome::settled);
}

TEST_F(LedgerTest, RejectsWithTheSpecificOutcome) {
  EXPECT_EQ(execute_for_outcome({.reference = "a", .amount_minor = 0}), Outcome::zero_amount);
  EXPECT_EQ(execute_for_outcome({.reference = "b", .currency = "CHF"}), Outcome::invalid_currency);
  EXPECT_EQ(execute_for_outcome({.reference = "c", .creditor_account = "bank02/missing"}),
            Outcome::unknown_account);
  EXPECT_EQ(execute_for_outcome({.reference = "d", .debtor_account = "bank01/missing"}),
            Outcome::unknown_account);
  EXPECT_EQ(execute_for_outcome({.reference = "e", .debtor_account = "bank03"}), Outcome::forbidden);
  EXPECT_EQ(execute_for_outcome({.reference = "f", .creditor_account = "bank01"}), Outcome::forbidden);
  EXPECT_EQ(commit_and_get_balance("bank01"), 0);
}

TEST_F(LedgerTest, RejectsATransferThatWouldOverflowABalance) {
  ledger_ = Ledger(make_genesis(11, max_amount_minor, window_seconds), 7);
  for (int member = 1; member <= 10; ++member) {
    const std::string name = format_member_name(member);
    EXPECT_EQ(execute_for_outcome(make_transfer("a", name, "bank01", max_amount_minor), name),
              member <= 9 ? Outcome::settled : Outcome::invalid_amount);
  }
  EXPECT_EQ(commit_and_get_balance("bank01"), 9 * static_cast<int64_t>(max_amount_minor));
}

TEST_F(LedgerTest, OpensAnAccountWithoutADebitCapAndClosesItsStatement) {
  EXPECT_EQ(execute_for_outcome(make_account_operation(Operation::open_account, "a", "bank02/x")),
            Outcome::forbidden);
  EXPECT_EQ(execute_for_outcome(make_account_operation(Operation::open_account, "b", "bank01/x")),
            Outcome::settled);
  EXPECT_EQ(execute_for_outcome({.reference = "c", .debtor_account = "bank01/x"}),
            Outcome::insufficient_funds);
  EXPECT_EQ(execute_for_outcome({.reference = "d", .creditor_account = "bank01/x", .amount_minor = 5}),
            Outcome::settled);
  EXPECT_EQ(execute_transfer(make_account_operation(Operation::close_statement, "e", "bank01/x")).result,
            (ExecutionResult{.debtor_sequence = 1, .detail = 5}));
}

TEST_F(LedgerTest, RetryInTheSameBatchFrameOrALaterFrameGetsNoLeaf) {
  const TestTransfer transfer{.reference = "a"};
  const FrameOutput output = execute_batches(
      {make_test_batch("bank01", {transfer, transfer}), make_test_batch("bank01", {transfer})});
  EXPECT_EQ(output.leaves.size(), 1);
  EXPECT_EQ(output.results[1], make_retry(1));
  EXPECT_EQ(output.results[2], make_retry(1));
  EXPECT_EQ(execute_transfer(transfer), make_retry(1));
  EXPECT_EQ(get_last_index(), 1);
  EXPECT_EQ(commit_and_get_balance("bank02"), 100);
}

TEST_F(LedgerTest, ReferencesOfDifferentMembersAreIndependent) {
  EXPECT_EQ(execute_for_outcome({.reference = "a"}), Outcome::settled);
  EXPECT_EQ(execute_for_outcome({.reference = "a", .debtor_account = "bank03"}, "bank03"), Outcome::settled);
  EXPECT_EQ(ledger_.find_reference("bank03", "a"), 2);
}

TEST_F(LedgerTest, OtherContentIsADuplicateWhoseRetryNamesItsOwnEntry) {
  execute_transfer({.reference = "a"});
  EXPECT_EQ(execute_transfer({.reference = "a", .payload = "other"}), make_duplicate(1));
  EXPECT_EQ(execute_transfer({.reference = "a", .created_at = test_time + 1}), make_duplicate(1));
  EXPECT_EQ(execute_transfer({.reference = "a", .payload = "other"}), make_retry(2));
  EXPECT_EQ(execute_transfer({.reference = "a"}), make_retry(1));
  EXPECT_EQ(ledger_.find_reference("bank01", "a"), 1);
}

TEST_F(LedgerTest, DuplicateExtendsTheRetentionOfItsReference) {
  execute_transfer({.reference = "a"});
  time_ += window / 2;
  const TestTransfer duplicate{.reference = "a", .created_at = time_};
  EXPECT_EQ(execute_transfer(duplicate), make_duplicate(1));
  time_ += window;
  EXPECT_EQ(execute_transfer(duplicate), make_retry(2));
  EXPECT_EQ(execute_transfer({.reference = "a", .created_at = time_}), make_duplicate(1));
}

TEST_F(LedgerTest, WindowAndClockSkewBoundsAreInclusive) {
  const auto skew = static_cast<Timestamp>(max_clock_skew.count());
  EXPECT_EQ(execute_for_outcome({.reference = "a", .created_at = time_ - window}), Outcome::settled);
  EXPECT_EQ(execute_for_outcome({.reference = "b", .created_at = time_ + skew}), Outcome::settled);
  EXPECT_EQ(execute_transfer({.reference = "c", .created_at = time_ - window - 1}).disposition,
            Disposition::too_old);
  EXPECT_EQ(execute_transfer({.reference = "d", .created_at = time_ + skew + 1}).disposition,
            Disposition::in_future);
  EXPECT_EQ(get_last_index(), 2);
}

TEST_F(LedgerTest, ExpiredReferenceNeverExecutesAgainButCanBeReused) {
  execute_transfer({.reference = "a"});
  time_ += window + 1;
  EXPECT_EQ(execute_transfer({.reference = "a"}).disposition, Disposition::too_old);
  EXPECT_EQ(execute_for_outcome({.reference = "a", .created_at = time_}), Outcome::settled);
  EXPECT_EQ(ledger_.find_reference("bank01", "a"), 2);
}

TEST_F(LedgerTest, UncommittedReuseDoesNotHideTheCommittedOriginal) {
  execute_transfer({.reference = "a"});
  ledger_.commit_through(1);
  time_ += window + 1;
  EXPECT_EQ(execute_for_outcome({.reference = "a", .created_at = time_}), Outcome::settled);
  EXPECT_EQ(ledger_.find_reference("bank01", "a"), 1);
  ledger_.commit_through(2);
  EXPECT_EQ(ledger_.find_reference("bank01", "a"), 2);
}

TEST_F(LedgerTest, BatchOfAnotherKeyOrAnUnknownMemberChangesNothing) {
  const FrameOutput output =
      execute_batches({sign_with_key_of("bank02", "bank01", {.reference = "a"}),
                       make_test_batch("bank10", {{.reference = "a", .debtor_account = "bank10"}})});
  EXPECT_EQ(output.results, std::vector<TransferResult>(2, {Disposition::unauthorized}));
  EXPECT_EQ(output.leaves.size(), 0);
  EXPECT_EQ(ledger_.get_time(), 0);
}

TEST_F(LedgerTest, SuspendedMemberNeitherSendsNorReceives) {
  Configuration genesis = make_genesis(2, debit_cap, window_seconds);
  genesis.members[1].is_suspended = true;
  ledger_ = Ledger(genesis, 7);
  EXPECT_EQ(execute_for_outcome({.reference = "a"}), Outcome::blocked_account);
  EXPECT_EQ(execute_transfer(make_transfer("b", "bank02", "bank01"), "bank02").disposition,
            Disposition::unauthorized);
}

TEST_F(LedgerTest, ReadsSeeOnlyCommittedState) {
  execute_transfer(make_account_operation(Operation::open_account, "a", "bank01/x"));
  execute_transfer({.reference = "b", .creditor_account = "bank01/x"});
  EXPECT_FALSE(ledger_.find_committed_account("bank01/x", "EUR"));
  ledger_.commit_through(1);
  EXPECT_EQ(ledger_.find_committed_account("bank01/x", "EUR")->balance_minor, 0);
  EXPECT_EQ(ledger_.find_committed_account("bank01", "EUR")->debit_cap_minor, debit_cap);
  EXPECT_EQ(commit_and_get_balance("bank01/x"), 100);
}

TEST_F(LedgerTest, InvalidControlEntryChangesNothing) {
  const std::vector<ControlEntry> entries = {{EntryKind::term_start, {}}, {EntryKind::genesis, {}}};
  const std::vector<SharedBatch> batches = {make_test_batch("bank01", {{.reference = "a"}})};
  EXPECT_THROW(ledger_.execute_frame({1, time_, entries, batches}), Error);
  EXPECT_EQ(get_last_index(), 0);
  EXPECT_FALSE(ledger_.find_reference("bank01", "a"));
}

TEST_F(LedgerTest, StoredFrameRebuildsTheExecutedLeaves) {
  const std::vector<ControlEntry> entries = {{EntryKind::term_start, {1, 2, 3}}};
  const std::vector<SharedBatch> batches = {make_test_batch(
      "bank01", {{.reference = "a"}, {.reference = "a"}, {.reference = "a", .amount_minor = 2}})};
  const FrameOutput output = ledger_.execute_frame({1, time_, entries, batches, true});
  const SharedFrame frame = encode_frame({{1, 0, 1, 4, time_},
                                          entries,
                                          CheckpointProposal{{.id = {1, 4}}},
                                          SharedBytes(encode_results(output.results)),
                                          compress_batches(batches)});
  const LeafList leaves = build_frame_leaves(*parse_frame(frame->encoded));
  ASSERT_EQ(output.leaves.size(), 4);
  for (size_t offset = 0; offset < 4; ++offset) {
    EXPECT_EQ(to_bytes(leaves.get_leaf(offset)), to_bytes(output.leaves.get_leaf(offset)));
  }
}

}  // namespace
}  // namespace lemark
