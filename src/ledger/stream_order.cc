#include "ledger/stream_order.h"

namespace lemark {

[[gnu::flatten]] StreamSlot find_stream_slot(const ResidentTable<StreamSlot>& table,
                                             const ExecutionLimits& limits, uint64_t member_key,
                                             uint64_t stream_id) {
  const uint64_t first_key = get_first_slot_key(limits, member_key, stream_id);
  StreamSlot oldest{.index = UINT64_MAX};
  for (uint64_t key = first_key; key != first_key + limits.streams_per_set; ++key) {
    const StreamSlot* slot = table.find_record(key);
    if (slot == nullptr) return {key, stream_id};
    if (slot->stream_id == stream_id) return *slot;
    if (std::tie(slot->index, slot->stream_id) < std::tie(oldest.index, oldest.stream_id)) oldest = *slot;
  }
  return {.key = oldest.key, .stream_id = stream_id, .index = oldest.index};
}

}  // namespace lemark
