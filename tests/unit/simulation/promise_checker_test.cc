// Each test gives the checker one wrong answer about a real ledger.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

class PromiseCheckerTest : public testing::Test {
 protected:
  PromiseCheckerTest() : update_(commit_batch(cluster_, batch_, cluster_.get_replicas())) {}

  const ReceiptRange& get_receipts() const { return update_.receipts.at(0).receipts; }
  EntryId get_id() const { return parse_leaf(get_receipts().leaves.get_leaf(0)).id; }
  LogIndex get_commit_index() const { return get_receipts().certificate->checkpoint.id.index; }
  ReferenceKey get_key() const { return {"bank01", "first-0", batch_->items.at(0).fields.created_at}; }

  void expect_failure(const std::string& text) {
    EXPECT_THAT([&] { audit_ledger(cluster_); },
                testing::ThrowsMessage<SimulationFailure>(testing::HasSubstr(text)));
  }

  SimulatedCluster cluster_{make_cluster_options(3)};
  PromiseChecker& checker_ = cluster_.get_checker();
  SharedBatch batch_ = make_transfer_batch(cluster_, "first");
  SubmitUpdate update_;
};

TEST_F(PromiseCheckerTest, AcceptsCorrectAnswers) {
  checker_.record_balance({"bank02", "EUR"}, 0, {.commit_index = get_id().index - 1});
  checker_.record_status({get_id()}, 0, {TransferStatus::pending, get_id(), {}, get_id().index - 1});
  EXPECT_NO_THROW(audit_ledger(cluster_));
}

TEST_F(PromiseCheckerTest, RejectsStaleRead) {
  checker_.record_balance({"bank02", "EUR"}, get_commit_index(), {.commit_index = get_id().index - 1});
  expect_failure("P3: a read at commit index");
}

TEST_F(PromiseCheckerTest, RejectsOldBalanceWithRecentCommitIndex) {
  checker_.record_balance({"bank02", "EUR"}, 0, {.commit_index = get_commit_index()});
  expect_failure("P3: bank02 had balance 0");
}

TEST_F(PromiseCheckerTest, RejectsInvalidStatusOfCommittedId) {
  checker_.record_status({get_id()}, 0, {TransferStatus::invalid, get_id(), {}, get_commit_index()});
  expect_failure("P4: transaction");
}

TEST_F(PromiseCheckerTest, RejectsUnknownStatusOfCommittedReference) {
  checker_.record_status({get_key()}, 0, {.commit_index = get_commit_index()});
  expect_failure("but is committed at index");
}

TEST_F(PromiseCheckerTest, RejectsEarlyExpiry) {
  checker_.record_submit_update(make_transfer_batch(cluster_, "second"), {.expired_offsets = {0}});
  expect_failure("expired inside the duplicate window");
}

TEST_F(PromiseCheckerTest, RejectsPendingIdOfAnotherTransfer) {
  checker_.record_submit_update(make_transfer_batch(cluster_, "second"), {.pending = {{0, 1, get_id()}}});
  expect_failure("committed with other content");
}

TEST_F(PromiseCheckerTest, RejectsReceiptOfAnotherTransfer) {
  checker_.record_submit_update(make_transfer_batch(cluster_, "second"), update_);
  expect_failure("the receipt of another entry");
}

TEST_F(PromiseCheckerTest, RejectsReceiptWithoutMajority) {
  auto& certificate = update_.receipts.at(0).receipts.certificate;
  certificate = std::make_shared<CommitCertificate>(make_test_certificate(certificate->checkpoint, 0b1));
  checker_.record_submit_update(batch_, update_);
  expect_failure("does not verify");
}

TEST_F(PromiseCheckerTest, RejectsReceiptFromAnotherHistory) {
  SimulatedCluster fork(make_cluster_options(3));
  const SharedBatch batch = make_transfer_batch(fork, "other");
  checker_.record_submit_update(batch, commit_batch(fork, batch, fork.get_replicas()));
  expect_failure("P2: two certificates");
}

TEST_F(PromiseCheckerTest, ModelRejectsSecondSettlement) {
  Leaf leaf = parse_leaf(get_receipts().leaves.get_leaf(0));
  LeafList leaves;
  leaves.append({.kind = EntryKind::term_start, .id = {1, 1}, .ledger_time = leaf.ledger_time});
  for (const LogIndex index : {2, 3}) {
    leaf.id = {1, index};
    leaves.append(leaf);
  }
  LedgerModel model(cluster_.get_options().replica.genesis);
  model.append_leaf(leaves.get_leaf(0));
  model.append_leaf(leaves.get_leaf(1));
  EXPECT_THAT([&] { model.append_leaf(leaves.get_leaf(2)); },
              testing::ThrowsMessage<SimulationFailure>(testing::StartsWith("P7")));
}

}  // namespace
}  // namespace lemark::simulation
