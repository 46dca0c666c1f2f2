#pragma once

#include <set>

#include "receipt/batch.h"

namespace lemark {

// The stream positions of the batches that an origin has dropped from its backlog without sending them. The
// leader would store their queued successors only to mark them out_of_order.
class DroppedPositions {
 public:
  void add_batch(const SignedBatch& batch) {
    if (!batch.stream) return;
    if (positions_.size() == max_position_count) clear();
    positions_.emplace(batch.stream->stream_id, batch.stream->sequence);
  }
  bool contains_predecessor(const SignedBatch& batch) const {
    return batch.stream && positions_.contains({batch.stream->stream_id, batch.stream->sequence - 1});
  }
  void clear() { positions_.clear(); }

 private:
  static constexpr size_t max_position_count = 16'384;

  std::set<std::pair<uint64_t, uint64_t>> positions_;  // The stream ID and the sequence.
};

}  // namespace lemark
