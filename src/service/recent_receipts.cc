#include "service/recent_receipts.h"

#include <algorithm>

#include "common/error.h"

namespace lemark {

ReceiptRange RecentReceipts::build_range(LogIndex first_index, uint64_t leaf_count) {
  LEMARK_CHECK(first_index >= tree_.get_base_size() && first_index + leaf_count - 1 <= last_index_,
               "{} leaves from index {} are outside {} to {}", leaf_count, first_index, tree_.get_base_size(),
               last_index_);
  if (tree_.get_size() == tree_.get_base_size()) {
    for (const SharedHashedLeaves& frame : frames_) tree_.append_range(frame->nodes);
  }
  ReceiptRange range{first_index,
                     {},
                     build_range_proof(tree_.get_node_reader(), first_index, leaf_count,
                                       certificate_->checkpoint.get_tree_size()),
                     certificate_};
  range.leaves.reserve(leaf_count, leaf_count * typical_leaf_bytes);
  const auto get_first_index = [](const SharedHashedLeaves& frame) { return frame->nodes.first_index; };
  auto frame = std::prev(std::ranges::upper_bound(frames_, first_index, {}, get_first_index));
  for (LogIndex index = first_index; index < first_index + leaf_count; ++index) {
    if (index == get_first_index(*frame) + (*frame)->leaves.size()) ++frame;
    range.leaves.append_encoded((*frame)->leaves.get_leaf(index - get_first_index(*frame)));
  }
  return range;
}

}  // namespace lemark
