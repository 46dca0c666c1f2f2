#include "ledger/batch_summary.h"

#include <algorithm>
#include <unordered_map>

namespace lemark {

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
