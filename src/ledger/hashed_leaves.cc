#include "ledger/hashed_leaves.h"

#include <utility>

#include "common/codec.h"
#include "common/error.h"
#include "ledger/batch_prefetch.h"

namespace lemark {
namespace {

std::vector<Outcome> list_rejections(const FrameContent& frame, std::span<const TransferResult> results) {
  std::vector<Outcome> rejections;
  const auto add_outcome = [&](Outcome outcome) {
    if (outcome != Outcome::settled && !get_reason_code(outcome).empty()) rejections.push_back(outcome);
  };
  for (const auto& [disposition, result] : results) {
    if (disposition == Disposition::appended) add_outcome(result.outcome);
  }
  for (const SharedBytes& entry : frame.scheduled_entries)
    add_outcome(decode_value<TransferBody>(entry.get_view()).result.outcome);
  return rejections;
}

std::vector<Operation> list_returns_and_recalls(std::span<const SharedBatch> batches,
                                                std::span<const TransferResult> results) {
  std::vector<Operation> operations;
  size_t offset = 0;
  for (const SharedBatch& batch : batches) {
    const auto& [disposition, result] = results[std::exchange(offset, offset + batch->items.size())];
    if (batch->items.front().condition.original && disposition == Disposition::appended &&
        result.outcome == Outcome::settled)
      operations.push_back(batch->items.front().fields.operation);
  }
  return operations;
}

}  // namespace

SharedHashedLeaves hash_stated_leaves(const FrameContent& frame, std::span<const SharedBatch> batches) {
  prefetch_batches(batches);
  std::vector<Outcome> rejections;
  std::vector<TransferResult> results;
  Result<LeafList> result = capture_error([&] {
    results = decode_results(frame.results.get_view());
    rejections = list_rejections(frame, results);
    return build_frame_leaves(frame, batches, results);
  });
  auto* leaves = std::get_if<LeafList>(&result);
  if (leaves == nullptr) return nullptr;
  std::vector<Digest> hashes(leaves->size());
  for (size_t offset = 0; offset < hashes.size(); ++offset)
    hashes[offset] = hash_leaf(leaves->get_leaf(offset));
  return std::make_shared<const HashedLeaves>(
      HashedLeaves{std::move(*leaves), hash_range(frame.header.first_index, std::move(hashes)),
                   list_entry_payments(frame, batches), std::move(rejections),
                   list_returns_and_recalls(batches, results)});
}

}  // namespace lemark
