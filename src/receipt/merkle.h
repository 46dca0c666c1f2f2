#pragma once

// RFC 6962 Merkle trees. Verifiers throw Error(bad_signature) with the values that disagree.

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "common/types.h"
#include "crypto/hash.h"

namespace lemark {

using MerkleProof = std::vector<Digest>;

Digest hash_leaf(ByteView leaf);
Digest hash_node(const Digest& left, const Digest& right);
Digest compute_merkle_root(std::span<const Digest> leaf_hashes);

// Returns the root of the complete subtree over leaves [position << level, (position + 1) << level).
using NodeReader = std::function<Digest(unsigned level, uint64_t position)>;

// The roots of the maximal complete subtrees of the first `tree_size` leaves, largest first.
struct MerkleFrontier {
  uint64_t tree_size = 0;
  std::vector<Digest> nodes;

  static auto tie_fields(auto& self) { return std::tie(self.tree_size, self.nodes); }
};

Digest compute_root(const NodeReader& read_node, uint64_t tree_size);
MerkleFrontier build_frontier(const NodeReader& read_node, uint64_t tree_size);
MerkleProof build_inclusion_proof(const NodeReader& read_node, LogIndex index, uint64_t tree_size);
MerkleProof build_consistency_proof(const NodeReader& read_node, uint64_t old_size, uint64_t new_size);
// Proves leaves [first_index, first_index + leaf_count). The proof lists, left to right, the root of
// each subtree of the RFC 6962 recursion that is disjoint from the range while its parent is not.
MerkleProof build_range_proof(const NodeReader& read_node, LogIndex first_index, uint64_t leaf_count,
                              uint64_t tree_size);

void verify_inclusion(const Digest& leaf_hash, LogIndex index, uint64_t tree_size, const MerkleProof& proof,
                      const Digest& root);
void verify_consistency(uint64_t old_size, const Digest& old_root, uint64_t new_size, const Digest& new_root,
                        const MerkleProof& proof);
void verify_range(std::span<const Digest> leaf_hashes, LogIndex first_index, uint64_t tree_size,
                  const MerkleProof& proof, const Digest& root);
// Derives the inclusion proof of leaf `index` from a range and its proof.
MerkleProof expand_inclusion_proof(std::span<const Digest> leaf_hashes, LogIndex first_index,
                                   uint64_t tree_size, const MerkleProof& range_proof, LogIndex index);
// Derives the inclusion proof of every leaf of the range, and hashes the range once.
std::vector<MerkleProof> expand_inclusion_proofs(std::span<const Digest> leaf_hashes, LogIndex first_index,
                                                 uint64_t tree_size, const MerkleProof& range_proof);

// The complete subtrees within a range of leaves. They need no other leaf, so any thread can hash them.
struct HashedRange {
  LogIndex first_index = 0;
  std::vector<std::vector<Digest>> levels;  // From the leaves up, each from left to right.
};
HashedRange hash_range(LogIndex first_index, std::vector<Digest> leaf_hashes);

// An appendable tree that holds the frontier at its base size and every node completed after it.
// That suffices for roots and proofs that involve only sizes and indexes from the base size on.
class MerkleTree {
 public:
  MerkleTree() = default;
  explicit MerkleTree(const MerkleFrontier& base);

  void append_leaf_hash(const Digest& leaf_hash);
  // Requires range.first_index == get_size(). It hashes at most one node per level.
  void append_range(const HashedRange& range);
  // Requires get_base_size() <= tree_size <= get_size().
  void truncate_to(uint64_t tree_size);
  // Raises the base size to `tree_size` and frees the older nodes.
  void prune_below(uint64_t tree_size);

  uint64_t get_size() const { return size_; }
  uint64_t get_base_size() const { return base_size_; }
  bool has_node(unsigned level, uint64_t position) const;
  // Requires has_node(level, position).
  const Digest& get_node(unsigned level, uint64_t position) const;
  NodeReader get_node_reader() const;

 private:
  struct Level {
    uint64_t first_position = 0;
    std::deque<Digest> nodes;
  };

  uint64_t base_size_ = 0;
  uint64_t size_ = 0;
  std::vector<Level> levels_;
};

}  // namespace lemark
