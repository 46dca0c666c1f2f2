#include "common/codec.h"
#include "ledger/ledger.h"
#include "testing/error_matchers.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

// Voters r0 to r2, and learners r3 and r4.
Configuration make_genesis_with_learners() {
  Configuration genesis = make_test_genesis(5, 2);
  genesis.replicas[3].is_voter = genesis.replicas[4].is_voter = false;
  return genesis;
}

class GovernanceTest : public testing::Test {
 protected:
  FrameOutput execute_entry(EntryKind kind, Bytes body, bool ends_with_checkpoint = true) {
    const ControlEntry entry{kind, std::move(body)};
    return ledger_.execute_frame({1, test_time, {&entry, 1}, {}, ends_with_checkpoint});
  }
  TransferResult execute_batch(const SharedBatch& batch) {
    return ledger_.execute_frame({1, test_time, {}, {&batch, 1}, true}).results.front();
  }
  void begin_change(const Proposal& proposal) {
    execute_entry(EntryKind::governance, encode_fields(sign_test_proposal(proposal)));
  }
  void finish_change(ReplicaSet signers) {
    const PendingChange& pending = *ledger_.get_configuration_state()->pending;
    const MerkleTree& tree = ledger_.get_tree();
    ReceiptRange range{.first_index = pending.index};
    range.leaves.append_encoded(pending.leaf);
    range.range_proof = build_range_proof(tree.get_node_reader(), pending.index, 1, tree.get_size());
    range.certificate = std::make_shared<const CommitCertificate>(
        make_test_certificate({{1, tree.get_size() - 1},
                               compute_root(tree.get_node_reader(), tree.get_size()),
                               ledger_.get_configuration()->number},
                              signers));
    execute_entry(EntryKind::configuration,
                  to_bytes(to_byte_view(format_receipt(*ledger_.get_configuration(), range, pending.index))));
  }

  const Configuration genesis_ = make_genesis_with_learners();
  Ledger ledger_{genesis_, 1};
  Proposal proposal_ = start_proposal(genesis_);
};

TEST_F(GovernanceTest, ConfigurationEntryNeedsBothMajorities) {
  for (ReplicaRecord& replica : proposal_.configuration.replicas) replica.is_voter = replica.id >= 2;
  begin_change(proposal_);
  ledger_.commit_through(2);
  ledger_.prune_tree_below(3);
  EXPECT_ERROR(finish_change(0b00111), invalid_argument, "voters of configuration 1");
  EXPECT_ERROR(finish_change(0b11100), invalid_argument, "1 of 3 voters");
  EXPECT_EQ(ledger_.get_configuration()->number, 0);
  finish_change(0b01110);
  EXPECT_EQ(ledger_.get_configuration()->get_voters(), 0b11100);

  ConfigurationState state = *ledger_.get_configuration_state();
  verify_configuration_state(genesis_, state);
  state.configuration.governor_threshold = 1;
  EXPECT_ERROR(verify_configuration_state(genesis_, state), bad_signature, "does not follow from genesis");
}

TEST_F(GovernanceTest, PendingChangeExcludesTransfersAndOtherChanges) {
  EXPECT_ERROR(execute_entry(EntryKind::governance, encode_fields(sign_test_proposal(proposal_)), false),
               invalid_argument, "only with a checkpoint");
  begin_change(proposal_);
  EXPECT_ERROR(execute_batch(make_test_batch("bank01", {{}})), invalid_argument, "is pending");
  EXPECT_ERROR(begin_change(proposal_), invalid_argument, "still pending");
  const std::string other_link = make_test_link(genesis_, sign_test_proposal(proposal_));
  EXPECT_ERROR(execute_entry(EntryKind::configuration, to_bytes(to_byte_view(other_link))), invalid_argument,
               "not for the governance entry");
}

TEST_F(GovernanceTest, RotatedKeyAndCapApplyUntilRollback) {
  const SigningKey new_key = make_test_key("rotated");
  proposal_.configuration.members[0].public_key = new_key.get_public_key();
  proposal_.configuration.members[0].debit_caps[0].amount_minor = 99;
  begin_change(proposal_);
  finish_change(0b011);
  const SharedBatch old_key_batch = make_test_batch("bank01", {{}});
  EXPECT_EQ(execute_batch(old_key_batch).disposition, Disposition::unauthorized);
  const TestTransfer transfer;
  EXPECT_EQ(execute_batch(sign_batch(test_origin, "bank01", new_key, std::array{transfer.to_transfer()}))
                .result.outcome,
            Outcome::insufficient_funds);

  ledger_.roll_back_to(0);
  const TransferResult result = execute_batch(old_key_batch);
  EXPECT_EQ(result.disposition, Disposition::appended);
  EXPECT_EQ(result.result.outcome, Outcome::settled);
}

TEST_F(GovernanceTest, RefusesTooFewSignaturesAndUnknownRules) {
  EXPECT_ERROR(
      execute_entry(EntryKind::governance, encode_fields(sign_test_proposal(proposal_, {"governor3"}))),
      invalid_argument, "1 of the 2");
  proposal_.configuration.rules_version = max_rules_version + 1;
  EXPECT_ERROR(begin_change(proposal_), invalid_argument, "upgrade it first");
  EXPECT_EQ(ledger_.get_tree().get_size(), 1);
}

}  // namespace
}  // namespace lemark
