#include "ledger/hashed_leaves.h"

#include "common/error.h"
#include "ledger/batch_prefetch.h"

namespace lemark {

SharedHashedLeaves hash_stated_leaves(const FrameContent& frame, std::span<const SharedBatch> batches) {
  prefetch_batches(batches);
  Result<LeafList> result = capture_error([&] { return build_frame_leaves(frame, batches); });
  auto* leaves = std::get_if<LeafList>(&result);
  if (leaves == nullptr) return nullptr;
  std::vector<Digest> hashes(leaves->size());
  for (size_t offset = 0; offset < hashes.size(); ++offset)
    hashes[offset] = hash_leaf(leaves->get_leaf(offset));
  return std::make_shared<const HashedLeaves>(
      HashedLeaves{std::move(*leaves), hash_range(frame.header.first_index, std::move(hashes)),
                   list_entry_payments(frame, batches)});
}

}  // namespace lemark
