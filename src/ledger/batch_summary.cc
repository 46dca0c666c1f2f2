#include "ledger/batch_summary.h"

#include <xxhash.h>

#include <algorithm>
#include <unordered_map>

namespace lemark {

Digest compute_batch_key(const SignedBatch& batch) {
  if (batch.items.size() > 1) return batch.signature_commitment;
  const BatchItem& item = batch.items.front();
  Digest key = item.transfer_digest;
  for (size_t index = 0; index < key.size(); ++index) key[index] ^= batch.public_key[index];
  if (!item.condition.is_checked) return key;
  // The result of another condition is not this batch's. A member can cause collisions only among its own.
  FixedBuffer<max_condition_bytes> buffer;
  BasicByteWriter(buffer).write_fields(item.condition);
  const uint64_t hash =
      XXH3_64bits_withSeed(buffer.get_view().data(), buffer.get_view().size(), batch.get_version());
  for (size_t index = 0; index < sizeof hash; ++index)
    key[index] ^= static_cast<uint8_t>(hash >> (8 * index));
  return key;
}

FrameSummary summarize_batches(std::span<const SharedBatch> batches) {
  FrameSummary summary;
  summary.batches.reserve(batches.size());
  std::unordered_map<std::string_view, size_t> member_offsets;
  for (const SharedBatch& batch : batches) {
    summary.batches.push_back({compute_batch_key(*batch), static_cast<uint32_t>(batch->items.size()),
                               static_cast<uint32_t>(batch->encoded.size())});
    const auto [entry, is_new] = member_offsets.try_emplace(batch->member, summary.member_times.size());
    if (is_new) summary.member_times.push_back({std::string(batch->member)});
    Timestamp& time = summary.member_times[entry->second].time;
    for (const BatchItem& item : batch->items)
      time = std::max(time, std::min(item.fields.created_at, max_timestamp));
  }
  return summary;
}

}  // namespace lemark
