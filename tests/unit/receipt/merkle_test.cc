#include "receipt/merkle.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/codec.h"
#include "common/text.h"
#include "testing/error_matchers.h"

namespace lemark {
namespace {

using Leaves = std::span<const Digest>;

// MTH, PATH and SUBPROOF of RFC 6962 section 2.1, transcribed without optimization.
size_t get_split_size(size_t leaf_count) {
  size_t split_size = 1;
  while (split_size * 2 < leaf_count) split_size *= 2;
  return split_size;
}

Digest compute_reference_root(Leaves leaves) {
  if (leaves.size() == 1) return leaves[0];
  const size_t split = get_split_size(leaves.size());
  return compute_sha256(
      {Bytes{1}, compute_reference_root(leaves.first(split)), compute_reference_root(leaves.subspan(split))});
}

MerkleProof build_reference_path(size_t index, Leaves leaves) {
  if (leaves.size() == 1) return {};
  const size_t split = get_split_size(leaves.size());
  MerkleProof proof = index < split ? build_reference_path(index, leaves.first(split))
                                    : build_reference_path(index - split, leaves.subspan(split));
  proof.push_back(compute_reference_root(index < split ? leaves.subspan(split) : leaves.first(split)));
  return proof;
}

MerkleProof build_reference_subproof(size_t old_size, Leaves leaves, bool is_old_root) {
  if (old_size == leaves.size())
    return is_old_root ? MerkleProof{} : MerkleProof{compute_reference_root(leaves)};
  const size_t split = get_split_size(leaves.size());
  MerkleProof proof = old_size <= split
                          ? build_reference_subproof(old_size, leaves.first(split), is_old_root)
                          : build_reference_subproof(old_size - split, leaves.subspan(split), false);
  proof.push_back(compute_reference_root(old_size <= split ? leaves.subspan(split) : leaves.first(split)));
  return proof;
}

struct TestTree {
  std::vector<Digest> leaves;
  MerkleTree tree;
  uint64_t next_content = 0;

  void append_leaves(size_t leaf_count) {
    for (; leaf_count > 0; --leaf_count)
      tree.append_leaf_hash(leaves.emplace_back(hash_leaf(encode_fields(next_content++))));
  }
};

size_t draw_number(size_t min_value, size_t max_value) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(min_value, max_value + 1));
}

void assert_proofs_match_reference(const TestTree& test_tree) {
  const size_t base_size = test_tree.tree.get_base_size();
  const NodeReader read_node = test_tree.tree.get_node_reader();
  const size_t size = draw_number(base_size + 1, test_tree.leaves.size());
  const Leaves leaves = Leaves(test_tree.leaves).first(size);
  const Digest root = compute_reference_root(leaves);
  RC_ASSERT(compute_root(read_node, size) == root);
  RC_ASSERT(compute_merkle_root(leaves) == root);

  const size_t index = draw_number(base_size, size - 1);
  const MerkleProof path = build_reference_path(index, leaves);
  RC_ASSERT(build_inclusion_proof(read_node, index, size) == path);
  verify_inclusion(leaves[index], index, size, path, root);

  const size_t old_size = draw_number(std::max<size_t>(base_size, 1), size);
  const MerkleProof subproof = build_reference_subproof(old_size, leaves, true);
  RC_ASSERT(build_consistency_proof(read_node, old_size, size) == subproof);
  verify_consistency(old_size, compute_reference_root(leaves.first(old_size)), size, root, subproof);

  const size_t first_index = draw_number(base_size, index);
  const Leaves range = leaves.subspan(first_index, draw_number(index + 1, size) - first_index);
  const MerkleProof range_proof = build_range_proof(read_node, first_index, range.size(), size);
  verify_range(range, first_index, size, range_proof, root);
  RC_ASSERT(expand_inclusion_proof(range, first_index, size, range_proof, index) == path);
  RC_ASSERT(expand_inclusion_proofs(range, first_index, size, range_proof)[index - first_index] == path);
}

RC_GTEST_PROP(MerkleTest, ProofsMatchReferenceAcrossTruncationAndPruning, ()) {
  TestTree test_tree;
  MerkleTree& tree = test_tree.tree;
  for (int round = 0; round < 6; ++round) {
    test_tree.append_leaves(draw_number(1, 70));
    assert_proofs_match_reference(test_tree);
    const size_t size = draw_number(tree.get_base_size(), tree.get_size());
    switch (draw_number(0, 2)) {
      case 0:
        tree.prune_below(size);
        break;
      case 1:
        tree.truncate_to(size);
        break;
      default:
        tree = MerkleTree(build_frontier(tree.get_node_reader(), size));
    }
    test_tree.leaves.resize(tree.get_size());
  }
}

RC_GTEST_PROP(MerkleTest, AppendsHashedRangesLikeSingleLeaves, ()) {
  TestTree test_tree;
  MerkleTree tree;
  for (int round = 0; round < 6; ++round) {
    const LogIndex first_index = tree.get_size();
    test_tree.append_leaves(draw_number(1, 70));
    const Leaves leaves = Leaves(test_tree.leaves).subspan(first_index);
    tree.append_range(hash_range(first_index, {leaves.begin(), leaves.end()}));
    test_tree.tree = tree;
    assert_proofs_match_reference(test_tree);
    tree.prune_below(draw_number(tree.get_base_size(), tree.get_size()));
  }
}

TEST(MerkleTest, RejectsEachCorruptionOfARangeProof) {
  TestTree test_tree;
  test_tree.append_leaves(21);
  const Digest root = compute_reference_root(test_tree.leaves);
  const Leaves range = Leaves(test_tree.leaves).subspan(5, 6);
  const MerkleProof proof = build_range_proof(test_tree.tree.get_node_reader(), 5, 6, 21);
  for (size_t offset = 0; offset < proof.size(); ++offset) {
    MerkleProof corrupt_proof = proof;
    corrupt_proof[offset][0] ^= 1;
    EXPECT_ERROR(verify_range(range, 5, 21, corrupt_proof, root), bad_signature, "yields root");
  }
  EXPECT_ERROR(verify_range(range, 5, 21, {proof.begin(), proof.end() - 1}, root), bad_signature,
               "hashes, expected");
  EXPECT_ERROR(verify_range(range, 5, 21, MerkleProof(proof.size() + 1), root), bad_signature,
               "hashes, expected");
  EXPECT_ERROR(verify_range(range, 4, 21, proof, root), bad_signature, "Merkle proof");
  EXPECT_ERROR(verify_range(Leaves(test_tree.leaves).subspan(6, 6), 5, 21, proof, root), bad_signature,
               "yields root");
  EXPECT_ERROR(verify_range({}, 5, 21, {root}, root), bad_signature, "not a range");
  EXPECT_ERROR(verify_range(range, UINT64_MAX - 2, UINT64_MAX, proof, root), bad_signature, "not a range");
}

Digest get_digest(const nlohmann::json& value) {
  return to_byte_array<Digest>("hash", parse_base64(value.is_null() ? "" : value.get<std::string>()));
}

bool is_vector_accepted(const nlohmann::json& vector) {
  try {
    MerkleProof proof;
    for (const auto& hash : vector["proof"]) proof.push_back(get_digest(hash));
    if (vector.contains("leafIdx")) {
      verify_inclusion(get_digest(vector["leafHash"]), vector["leafIdx"], vector["treeSize"], proof,
                       get_digest(vector["root"]));
    } else {
      verify_consistency(vector["size1"], get_digest(vector["root1"]), vector["size2"],
                         get_digest(vector["root2"]), proof);
    }
    return true;
  } catch (const Error&) {
    return false;
  }
}

TEST(MerkleTest, AgreesWithPublicVectors) {
  const char* data_directory = std::getenv("LEMARK_TEST_DATA");
  if (data_directory == nullptr) GTEST_SKIP() << "LEMARK_TEST_DATA is not set";
  size_t vector_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(std::filesystem::path(data_directory) / "rfc6962")) {
    if (entry.path().extension() != ".json") continue;
    const auto vector = nlohmann::json::parse(std::ifstream(entry.path()));
    // This vector expects success with a 12-byte root, which is not a SHA-256 digest.
    const bool has_short_root = entry.path().filename() == "sizes-are-equal-one-and-proof-is-empty.json";
    EXPECT_EQ(is_vector_accepted(vector), !vector["wantErr"].get<bool>() && !has_short_root) << entry.path();
    ++vector_count;
  }
  EXPECT_EQ(vector_count, 196);
}

}  // namespace
}  // namespace lemark
