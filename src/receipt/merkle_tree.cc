// At each level, a MerkleTree holds the positions from get_first_position(base_size, level) up to, but
// excluding, size >> level.

#include <bit>
#include <utility>

#include "common/error.h"
#include "receipt/merkle.h"

namespace lemark {
namespace {

uint64_t get_first_position(uint64_t base_size, size_t level) { return (base_size >> level) & ~uint64_t{1}; }

// Whether the subtree of `level` that holds leaf `index` also holds an earlier leaf.
bool is_inside_subtree(LogIndex index, size_t level) { return (index >> level) << level != index; }

}  // namespace

HashedRange hash_range(LogIndex first_index, std::vector<Digest> leaf_hashes) {
  HashedRange range{first_index};
  uint64_t first_position = first_index;
  for (std::vector<Digest> nodes = std::move(leaf_hashes); !nodes.empty();) {
    std::vector<Digest> parents;
    parents.reserve(nodes.size() / 2);
    for (size_t offset = first_position % 2; offset + 1 < nodes.size(); offset += 2) {
      parents.push_back(hash_node(nodes[offset], nodes[offset + 1]));
    }
    range.levels.push_back(std::exchange(nodes, std::move(parents)));
    first_position = (first_position + 1) / 2;
  }
  return range;
}

MerkleTree::MerkleTree(const MerkleFrontier& base)
    : base_size_(base.tree_size), size_(base.tree_size), levels_(std::bit_width(base.tree_size)) {
  if (std::cmp_not_equal(base.nodes.size(), std::popcount(size_))) {
    throw_error(ErrorCode::invalid_argument, "frontier of tree_size {} has {} nodes, expected {}", size_,
                base.nodes.size(), std::popcount(size_));
  }
  auto next_node = base.nodes.rbegin();
  for (size_t level = 0; level < levels_.size(); ++level) {
    levels_[level].first_position = get_first_position(size_, level);
    if ((size_ >> level) % 2 == 1) levels_[level].nodes.push_back(*next_node++);
  }
}

void MerkleTree::append_leaf_hash(const Digest& leaf_hash) {
  ++size_;
  Digest node = leaf_hash;
  for (size_t level = 0;; ++level) {
    if (level == levels_.size()) levels_.emplace_back();
    std::deque<Digest>& nodes = levels_[level].nodes;
    if ((size_ >> level) % 2 == 1) {
      nodes.push_back(node);
      return;
    }
    const Digest parent = hash_node(nodes.back(), node);
    nodes.push_back(node);
    node = parent;
  }
}

void MerkleTree::append_range(const HashedRange& range) {
  LEMARK_CHECK(range.first_index == size_, "first_index {} differs from size {}", range.first_index, size_);
  if (range.levels.empty()) return;
  size_ += range.levels.front().size();
  for (unsigned level = 0; (size_ >> level) > (range.first_index >> level); ++level) {
    if (level == levels_.size()) levels_.emplace_back();
    std::deque<Digest>& nodes = levels_[level].nodes;
    if (is_inside_subtree(range.first_index, level)) {
      const uint64_t left_position = 2 * (range.first_index >> level);
      nodes.push_back(hash_node(get_node(level - 1, left_position), get_node(level - 1, left_position + 1)));
    }
    if (level < range.levels.size())
      nodes.insert(nodes.end(), range.levels[level].begin(), range.levels[level].end());
  }
}

void MerkleTree::truncate_to(uint64_t tree_size) {
  LEMARK_CHECK(base_size_ <= tree_size && tree_size <= size_, "tree_size {} is outside {} to {}", tree_size,
               base_size_, size_);
  size_ = tree_size;
  for (size_t level = 0; level < levels_.size(); ++level) {
    levels_[level].nodes.resize((size_ >> level) - levels_[level].first_position);
  }
}

void MerkleTree::prune_below(uint64_t tree_size) {
  LEMARK_CHECK(tree_size <= size_, "tree_size {} exceeds size {}", tree_size, size_);
  if (tree_size <= base_size_) return;
  base_size_ = tree_size;
  for (size_t level = 0; level < levels_.size(); ++level) {
    auto& [first_position, nodes] = levels_[level];
    const uint64_t pruned_count = get_first_position(base_size_, level) - first_position;
    nodes.erase(nodes.begin(), nodes.begin() + static_cast<ptrdiff_t>(pruned_count));
    first_position += pruned_count;
  }
}

bool MerkleTree::has_node(unsigned level, uint64_t position) const {
  return level < levels_.size() && position >= levels_[level].first_position && position < (size_ >> level);
}

const Digest& MerkleTree::get_node(unsigned level, uint64_t position) const {
  LEMARK_CHECK(has_node(level, position), "no node at level {}, position {}; base_size {}, size {}", level,
               position, base_size_, size_);
  return levels_[level].nodes[position - levels_[level].first_position];
}

NodeReader MerkleTree::get_node_reader() const {
  return [this](unsigned level, uint64_t position) { return get_node(level, position); };
}

}  // namespace lemark
