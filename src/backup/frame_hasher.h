#pragma once

#include "receipt/merkle.h"
#include "wire/frame.h"

namespace lemark {

// Proves that consecutive frames are those of a checkpoint. The frontier at their start needs no trust, since
// no other frontier or leaves give the checkpoint's root.
class FrameHasher {
 public:
  explicit FrameHasher(const MerkleFrontier& start) : tree_(start) {}

  LogIndex get_next_index() const { return tree_.get_size(); }
  MerkleFrontier compute_frontier() const {
    return build_frontier(tree_.get_node_reader(), tree_.get_size());
  }

  // Throws an Error unless `frame` is well-formed and starts at get_next_index().
  void add_frame(const Frame& frame) {
    if (frame.header.first_index != get_next_index()) {
      throw_error(ErrorCode::corrupt_data, "a frame starts at index {}, expected {}",
                  frame.header.first_index, get_next_index());
    }
    tree_.prune_below(tree_.get_size());
    const LeafList leaves = build_frame_leaves(frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset)
      tree_.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  }

  // Throws Error(corrupt_data) unless the frames end at `checkpoint`.
  void verify_root(const Checkpoint& checkpoint) const {
    if (tree_.get_size() != checkpoint.get_tree_size() ||
        compute_root(tree_.get_node_reader(), tree_.get_size()) != checkpoint.root) {
      throw_error(ErrorCode::corrupt_data, "the frames do not hash to the root of checkpoint {}",
                  format_transaction_id(checkpoint.id));
    }
  }

 private:
  MerkleTree tree_;
};

}  // namespace lemark
