#include "receipt/fork_proof.h"

#include <gtest/gtest.h>

#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

class ForkProofTest : public testing::Test {
 protected:
  // The two trees have the same first four leaves.
  ForkProofTest() {
    for (uint8_t index = 0; index < 20; ++index) {
      tree_.append_leaf_hash(hash_leaf(Bytes{index}));
      other_tree_.append_leaf_hash(hash_leaf(index < 4 ? Bytes{index} : Bytes{index, index}));
    }
  }

  static CommitCertificate certify_tree(const MerkleTree& tree, EntryId id) {
    CommitCertificate certificate{{id, compute_root(tree.get_node_reader(), id.index + 1)}};
    const std::string text = format_checkpoint_text(test_origin, certificate.checkpoint);
    for (const ReplicaId replica : {0, 1})
      certificate.signatures.push_back({replica, make_replica_key(replica).sign_message(to_byte_view(text))});
    return certificate;
  }

  ConfigurationHistory history_{make_test_genesis(3, 1)};
  MerkleTree tree_;
  MerkleTree other_tree_;
};

TEST_F(ForkProofTest, ExistsExactlyIfTheShorterTreeIsNoPrefix) {
  for (LogIndex longer_index = 1; longer_index < 20; ++longer_index) {
    for (LogIndex index = 1; index <= longer_index; ++index) {
      const CommitCertificate longer = certify_tree(tree_, {1, longer_index});
      auto proof = find_fork(certify_tree(other_tree_, {1, index}), longer, tree_.get_node_reader());
      ASSERT_EQ(proof.has_value(), index >= 4);
      if (!proof) continue;
      EXPECT_EQ(verify_fork_proof(history_, *proof), 0b11);
      proof->shorter = certify_tree(tree_, {1, index});
      EXPECT_ERROR(verify_fork_proof(history_, *proof), bad_signature, "extends checkpoint");
      proof->prefix_root[0] ^= 1;
      EXPECT_ERROR(verify_fork_proof(history_, *proof), bad_signature, "root");
    }
  }
}

TEST_F(ForkProofTest, FallingTermsNeedNoTree) {
  EXPECT_FALSE(find_fork(certify_tree(tree_, {2, 9}), certify_tree(tree_, {1, 7})));
  EXPECT_EQ(verify_fork_proof(
                history_, find_fork(certify_tree(tree_, {1, 9}), certify_tree(other_tree_, {2, 7})).value()),
            0b11);
}

TEST_F(ForkProofTest, DisasterRecoveryEndsEveryEarlierFork) {
  Proposal recovery{compute_configuration_digest(history_.get_latest()), history_.get_latest(),
                    certify_tree(tree_, {1, 10}).checkpoint};
  recovery.configuration.number = 1;
  recovery.configuration.replicas = {make_test_replica(3)};
  history_.append_link(format_recovery_link(sign_test_proposal(recovery)));
  const auto verify_fork_at = [this](EntryId id) {
    verify_fork_proof(history_, find_fork(certify_tree(tree_, id), certify_tree(other_tree_, id)).value());
  };
  EXPECT_ERROR(verify_fork_at({1, 7}), bad_signature, "precedes a disaster recovery");
  EXPECT_ERROR(verify_fork_at({1, 15}), bad_signature, "discarded");
}

}  // namespace
}  // namespace lemark
