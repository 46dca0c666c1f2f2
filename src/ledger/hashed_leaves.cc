#include "ledger/hashed_leaves.h"

#include "common/error.h"
#include "ledger/batch_prefetch.h"
#include "receipt/leaf_hashes.h"

namespace lemark {

SharedHashedLeaves hash_stated_leaves(const FrameContent& frame, std::span<const SharedBatch> batches) {
  prefetch_batches(batches);
  Result<LeafList> result = capture_error([&] { return build_frame_leaves(frame, batches); });
  auto* leaves = std::get_if<LeafList>(&result);
  if (leaves == nullptr) return nullptr;
  std::vector<Digest> hashes = hash_leaves(*leaves);
  return std::make_shared<const HashedLeaves>(
      HashedLeaves{std::move(*leaves), hash_range(frame.header.first_index, std::move(hashes))});
}

}  // namespace lemark
