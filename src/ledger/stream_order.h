#pragma once

// Keeps a batch from overtaking an earlier one of its stream. Each member's streams are in a set-associative
// cache: stream_id selects a set, and a new stream replaces the least recently used one of that set.

#include "ledger/resident_table.h"

namespace lemark {

struct StreamSlot {
  static constexpr TableNumber table_number = 2;

  uint64_t key = 0;  // The member's key plus the number of the slot.
  uint64_t stream_id = 0;
  uint64_t sequence = 0;  // Of the last batch that has advanced the stream, or 0.
  LogIndex index = 0;     // Of that batch's first entry or, without one, of the next entry.

  bool precedes_batch(const StreamPosition& position) const {
    return position.follows_previous ? sequence + 1 == position.sequence : sequence < position.sequence;
  }
};

// The key of the first slot of the stream's set, which most streams occupy.
inline uint64_t get_first_slot_key(const ExecutionLimits& limits, uint64_t member_key, uint64_t stream_id) {
  return member_key + stream_id % limits.stream_set_count * limits.streams_per_set;
}

// Returns the slot of the stream. For an unknown one, it has sequence 0, and the key and index of the slot to
// replace.
StreamSlot find_stream_slot(const ResidentTable<StreamSlot>& table, const ExecutionLimits& limits,
                            uint64_t member_key, uint64_t stream_id);

}  // namespace lemark
