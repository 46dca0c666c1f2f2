#pragma once

#include <deque>
#include <functional>
#include <map>

#include "receipt/batch.h"

namespace lemark {

// An origin answers a resubmission from memory, and does not order it. But if the resubmission has signed
// sequence 7 of a stream, execution refuses a successor that follows sequence 7 until it has seen that batch.
// So the origin keeps recent resubmissions here, and orders one only ahead of a successor that needs it.
class ReplayedBatches {
 public:
  struct Replay {
    SharedBatch batch;
    bool is_committed = false;  // Each of its transfers had a committed entry when it was added.
  };

  // The oldest batches are forgotten beyond this.
  static constexpr size_t max_bytes = size_t{16} << 20;
  // A longer run of predecessors costs more than the further attempt of its successor.
  static constexpr size_t max_run_bytes = max_batch_bytes;

  // Ignores a batch without a position.
  void add_batch(Replay replay);
  // Returns the run of replays that `batch` follows, in the order of their sequences. The run begins after
  // the first replay, from the end, that fails `is_required`. It is empty if it would exceed max_run_bytes.
  std::vector<SharedBatch> list_predecessors(const SignedBatch& batch,
                                             const std::function<bool(const Replay&)>& is_required) const;

 private:
  // The stream ID, the sequence, and the member, which points into the batch.
  using Position = std::tuple<uint64_t, uint64_t, std::string_view>;
  using ReplayMap = std::map<Position, Replay>;

  ReplayMap replays_;
  std::deque<ReplayMap::iterator> insertion_order_;
  size_t byte_count_ = 0;
};

}  // namespace lemark
