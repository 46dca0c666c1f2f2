#include "testing/test_history.h"

#include "common/codec.h"
#include "testing/test_genesis.h"

namespace lemark {

SignedProposal sign_test_proposal(Proposal proposal, const std::vector<std::string>& signer_names) {
  SignedProposal signed_proposal{std::move(proposal), {}};
  for (const std::string& name : signer_names) add_signature(signed_proposal, name, make_test_key(name));
  return signed_proposal;
}

std::string make_test_receipt(const Configuration& configuration, ReplicaSet signers, EntryKind kind,
                              const std::variant<ByteView, TransferBody>& body, LogIndex index,
                              uint64_t tree_size) {
  ReceiptRange range{.first_index = index};
  const Digest leaf_hash = hash_leaf(range.leaves.append({kind, {1, index}, 0, body}));
  MerkleTree tree;
  while (tree.get_size() < tree_size) {
    tree.append_leaf_hash(tree.get_size() == index ? leaf_hash : hash_leaf(encode_fields(tree.get_size())));
  }
  range.range_proof = build_range_proof(tree.get_node_reader(), index, 1, tree_size);
  const Checkpoint checkpoint{
      {1, tree_size - 1}, compute_root(tree.get_node_reader(), tree_size), configuration.number};
  range.certificate = std::make_shared<const CommitCertificate>(make_test_certificate(checkpoint, signers));
  return format_receipt(configuration, range, index);
}

std::string make_test_link(const Configuration& base, const SignedProposal& signed_proposal) {
  return make_test_receipt(base, base.get_voters(), EntryKind::governance,
                           ByteView(encode_fields(signed_proposal)));
}

}  // namespace lemark
