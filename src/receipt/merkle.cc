#include "receipt/merkle.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "common/error.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr std::array<uint8_t, 1> leaf_prefix = {0};
constexpr uint8_t node_prefix = 1;

// The leaves [begin, end).
struct LeafRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_size() const { return end - begin; }
  bool contains_index(uint64_t index) const { return begin <= index && index < end; }
  bool contains_range(LeafRange other) const { return begin <= other.begin && other.end <= end; }
  bool overlaps_range(LeafRange other) const { return begin < other.end && other.begin < end; }
  // The children in the RFC 6962 recursion. Both require at least two leaves.
  LeafRange get_left_child() const { return {begin, begin + std::bit_floor(get_size() - 1)}; }
  LeafRange get_right_child() const { return {get_left_child().end, end}; }
};

Digest read_subtree_root(const NodeReader& read_node, LeafRange subtree) {
  if (std::has_single_bit(subtree.get_size())) {
    const auto level = static_cast<unsigned>(std::countr_zero(subtree.get_size()));
    return read_node(level, subtree.begin >> level);
  }
  return hash_node(read_subtree_root(read_node, subtree.get_left_child()),
                   read_subtree_root(read_node, subtree.get_right_child()));
}

// The siblings of the path from the root down to the first subtree for which `is_target` holds, on the
// way to leaf `index`.
struct TreePath {
  LeafRange target;
  std::vector<LeafRange> siblings;  // The target's sibling first.
};

template <typename Predicate>
TreePath find_path(uint64_t index, uint64_t tree_size, Predicate is_target) {
  TreePath path{{0, tree_size}, {}};
  while (!is_target(path.target)) {
    const LeafRange left = path.target.get_left_child();
    const LeafRange right = path.target.get_right_child();
    path.siblings.push_back(left.contains_index(index) ? right : left);
    path.target = left.contains_index(index) ? left : right;
  }
  std::ranges::reverse(path.siblings);
  return path;
}

TreePath find_inclusion_path(uint64_t index, uint64_t tree_size) {
  return find_path(index, tree_size, [](LeafRange subtree) { return subtree.get_size() == 1; });
}

TreePath find_consistency_path(uint64_t old_size, uint64_t new_size) {
  return find_path(old_size - 1, new_size, [old_size](LeafRange subtree) { return subtree.end == old_size; });
}

void append_range_proof(const NodeReader& read_node, LeafRange range, LeafRange subtree, MerkleProof& proof) {
  if (!range.overlaps_range(subtree)) {
    proof.push_back(read_subtree_root(read_node, subtree));
  } else if (!range.contains_range(subtree)) {
    append_range_proof(read_node, range, subtree.get_left_child(), proof);
    append_range_proof(read_node, range, subtree.get_right_child(), proof);
  }
}

LeafRange make_checked_range(ErrorCode code, uint64_t first_index, uint64_t leaf_count, uint64_t tree_size) {
  if (leaf_count == 0 || first_index >= tree_size || leaf_count > tree_size - first_index) {
    throw_error(code, "{} leaves from index {} are not a range in a tree of size {}", leaf_count, first_index,
                tree_size);
  }
  return {first_index, first_index + leaf_count};
}

void check_proof_size(size_t proof_size, size_t expected_size) {
  if (proof_size != expected_size) {
    throw_error(ErrorCode::bad_signature, "Merkle proof has {} hashes, expected {}", proof_size,
                expected_size);
  }
}

void check_root(const Digest& computed_root, const Digest& expected_root) {
  if (computed_root != expected_root) {
    throw_error(ErrorCode::bad_signature, "Merkle proof yields root {}, expected {}",
                to_base64(computed_root), to_base64(expected_root));
  }
}

// The receipts of one commit share most of their paths, so each thread keeps its last node of each height.
Digest hash_path_node(LeafRange subtree, const Digest& left, const Digest& right) {
  struct Node {
    Digest left;
    Digest right;
    Digest hash;
  };
  thread_local std::array<std::optional<Node>, 65> last_nodes;
  std::optional<Node>& node = last_nodes.at(std::bit_width(subtree.get_size() - 1));
  if (!node || node->left != left || node->right != right) node = {left, right, hash_node(left, right)};
  return node->hash;
}

// Recomputes a root from a range and its proof, and collects the inclusion proofs of `traced_range`.
class RangeEvaluator {
 public:
  RangeEvaluator(std::span<const Digest> leaf_hashes, LogIndex first_index, uint64_t tree_size,
                 const MerkleProof& proof, LeafRange traced_range)
      : leaf_hashes_(leaf_hashes),
        range_(make_checked_range(ErrorCode::bad_signature, first_index, leaf_hashes.size(), tree_size)),
        proof_(proof),
        traced_range_(traced_range),
        inclusion_proofs_(traced_range.get_size()) {
    root_ = evaluate_subtree({0, tree_size});
    check_proof_size(proof.size(), used_hash_count_);
  }

  const Digest& get_root() const { return root_; }
  std::vector<MerkleProof> take_inclusion_proofs() { return std::move(inclusion_proofs_); }

 private:
  Digest evaluate_subtree(LeafRange subtree) {
    if (!range_.overlaps_range(subtree)) {
      // A short proof is reported after the traversal, when the expected size is known.
      const size_t offset = used_hash_count_++;
      return offset < proof_.size() ? proof_[offset] : Digest{};
    }
    if (subtree.get_size() == 1) return leaf_hashes_[subtree.begin - range_.begin];
    const Digest left = evaluate_subtree(subtree.get_left_child());
    const Digest right = evaluate_subtree(subtree.get_right_child());
    const uint64_t traced_end = std::min(subtree.end, traced_range_.end);
    for (uint64_t index = std::max(subtree.begin, traced_range_.begin); index < traced_end; ++index) {
      const bool is_left = subtree.get_left_child().contains_index(index);
      inclusion_proofs_[index - traced_range_.begin].push_back(is_left ? right : left);
    }
    return range_.contains_range(subtree) ? hash_node(left, right) : hash_path_node(subtree, left, right);
  }

  std::span<const Digest> leaf_hashes_;
  LeafRange range_;
  const MerkleProof& proof_;
  LeafRange traced_range_;
  size_t used_hash_count_ = 0;
  std::vector<MerkleProof> inclusion_proofs_;
  Digest root_{};
};

}  // namespace

Digest hash_leaf(ByteView leaf) { return compute_sha256({leaf_prefix, leaf}); }

Digest hash_node(const Digest& left, const Digest& right) {
  std::array<uint8_t, 1 + 2 * sizeof(Digest)> input;
  input[0] = node_prefix;
  std::memcpy(&input[1], left.data(), left.size());
  std::memcpy(&input[1 + left.size()], right.data(), right.size());
  return compute_sha256({input});
}

Digest compute_merkle_root(std::span<const Digest> leaf_hashes) {
  if (leaf_hashes.empty()) return compute_sha256({});
  if (leaf_hashes.size() == 1) return leaf_hashes.front();
  const size_t left_size = std::bit_floor(leaf_hashes.size() - 1);
  return hash_node(compute_merkle_root(leaf_hashes.first(left_size)),
                   compute_merkle_root(leaf_hashes.subspan(left_size)));
}

Digest compute_root(const NodeReader& read_node, uint64_t tree_size) {
  return tree_size == 0 ? compute_merkle_root({}) : read_subtree_root(read_node, {0, tree_size});
}

MerkleFrontier build_frontier(const NodeReader& read_node, uint64_t tree_size) {
  MerkleFrontier frontier{tree_size, {}};
  for (auto level = static_cast<unsigned>(std::bit_width(tree_size)); level-- > 0;) {
    if ((tree_size >> level) % 2 == 1) frontier.nodes.push_back(read_node(level, (tree_size >> level) - 1));
  }
  return frontier;
}

MerkleProof build_inclusion_proof(const NodeReader& read_node, LogIndex index, uint64_t tree_size) {
  make_checked_range(ErrorCode::invalid_argument, index, 1, tree_size);
  MerkleProof proof;
  for (const LeafRange sibling : find_inclusion_path(index, tree_size).siblings) {
    proof.push_back(read_subtree_root(read_node, sibling));
  }
  return proof;
}

MerkleProof build_consistency_proof(const NodeReader& read_node, uint64_t old_size, uint64_t new_size) {
  make_checked_range(ErrorCode::invalid_argument, 0, old_size, new_size);
  const TreePath path = find_consistency_path(old_size, new_size);
  MerkleProof proof;
  // A target that starts at leaf 0 is the old tree, whose root the verifier has.
  if (path.target.begin != 0) proof.push_back(read_subtree_root(read_node, path.target));
  for (const LeafRange sibling : path.siblings) proof.push_back(read_subtree_root(read_node, sibling));
  return proof;
}

MerkleProof build_range_proof(const NodeReader& read_node, LogIndex first_index, uint64_t leaf_count,
                              uint64_t tree_size) {
  MerkleProof proof;
  append_range_proof(read_node,
                     make_checked_range(ErrorCode::invalid_argument, first_index, leaf_count, tree_size),
                     {0, tree_size}, proof);
  return proof;
}

void verify_inclusion(const Digest& leaf_hash, LogIndex index, uint64_t tree_size, const MerkleProof& proof,
                      const Digest& root) {
  make_checked_range(ErrorCode::bad_signature, index, 1, tree_size);
  const TreePath path = find_inclusion_path(index, tree_size);
  check_proof_size(proof.size(), path.siblings.size());
  Digest node = leaf_hash;
  for (size_t step = 0; step < proof.size(); ++step) {
    node = path.siblings[step].begin < index ? hash_node(proof[step], node) : hash_node(node, proof[step]);
  }
  check_root(node, root);
}

void verify_consistency(uint64_t old_size, const Digest& old_root, uint64_t new_size, const Digest& new_root,
                        const MerkleProof& proof) {
  make_checked_range(ErrorCode::bad_signature, 0, old_size, new_size);
  const TreePath path = find_consistency_path(old_size, new_size);
  const bool has_target_hash = path.target.begin != 0;
  check_proof_size(proof.size(), path.siblings.size() + (has_target_hash ? 1 : 0));
  auto next_hash = proof.begin();
  Digest old_node = has_target_hash ? *next_hash++ : old_root;
  Digest new_node = old_node;
  for (const LeafRange sibling : path.siblings) {
    const Digest& sibling_hash = *next_hash++;
    if (sibling.begin < old_size) {
      old_node = hash_node(sibling_hash, old_node);
      new_node = hash_node(sibling_hash, new_node);
    } else {
      new_node = hash_node(new_node, sibling_hash);
    }
  }
  check_root(old_node, old_root);
  check_root(new_node, new_root);
}

void verify_range(std::span<const Digest> leaf_hashes, LogIndex first_index, uint64_t tree_size,
                  const MerkleProof& proof, const Digest& root) {
  check_root(RangeEvaluator(leaf_hashes, first_index, tree_size, proof, {}).get_root(), root);
}

MerkleProof expand_inclusion_proof(std::span<const Digest> leaf_hashes, LogIndex first_index,
                                   uint64_t tree_size, const MerkleProof& range_proof, LogIndex index) {
  if (index < first_index || index - first_index >= leaf_hashes.size()) {
    throw_error(ErrorCode::invalid_argument, "index {} is outside the {} leaves from index {}", index,
                leaf_hashes.size(), first_index);
  }
  return RangeEvaluator(leaf_hashes, first_index, tree_size, range_proof, {index, index + 1})
      .take_inclusion_proofs()
      .front();
}

std::vector<MerkleProof> expand_inclusion_proofs(std::span<const Digest> leaf_hashes, LogIndex first_index,
                                                 uint64_t tree_size, const MerkleProof& range_proof) {
  return RangeEvaluator(leaf_hashes, first_index, tree_size, range_proof,
                        {first_index, first_index + leaf_hashes.size()})
      .take_inclusion_proofs();
}

}  // namespace lemark
