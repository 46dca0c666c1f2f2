#include "history/transfer_cache.h"

#include <algorithm>

namespace lemark {

DecodedFrame::DecodedFrame(SharedFrame source) : frame(std::move(source)), byte_count(frame->encoded.size()) {
  const std::vector<TransferResult> results = decode_results(frame->results.get_view());
  auto result = results.begin();
  for (const SharedBatch& batch : decompress_batches(frame->batches)) {
    byte_count += sizeof(SignedBatch) + batch->encoded.size() + batch->items.size() * sizeof(BatchItem);
    for (size_t offset = 0; offset < batch->items.size() && result != results.end(); ++offset, ++result) {
      if (result->disposition == Disposition::appended) transfers.push_back({batch, offset});
    }
  }
}

SharedDecodedFrame TransferCache::find_frame(LogIndex index) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find_if(frames_, [&](const SharedDecodedFrame& decoded) {
    return decoded->frame->header.first_index <= index && index <= decoded->frame->header.get_last_id().index;
  });
  if (entry == frames_.end()) return nullptr;
  frames_.splice(frames_.begin(), frames_, entry);
  return *entry;
}

SharedDecodedFrame TransferCache::add_frame(SharedFrame frame) {
  auto decoded = std::make_shared<const DecodedFrame>(std::move(frame));
  const std::lock_guard lock(mutex_);
  // Another thread may have missed the same frame.
  const auto get_first_index = [](const SharedDecodedFrame& entry) {
    return entry->frame->header.first_index;
  };
  if (std::ranges::count(frames_, get_first_index(decoded), get_first_index) > 0) return decoded;
  frames_.push_front(decoded);
  byte_count_ += decoded->byte_count;
  for (; frames_.size() > max_frame_count || byte_count_ > max_byte_count; frames_.pop_back())
    byte_count_ -= frames_.back()->byte_count;
  return decoded;
}

}  // namespace lemark
