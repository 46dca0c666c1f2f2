#pragma once

#include "runtime/options.h"

namespace lemark {

// A checkpoint or a shared block costs every replica packets, wakeups and jobs, whatever its size. So the
// interval between them grows with the load, and leaves that time to transfers. All replicas append the same
// frames, and so derive about the same interval without a message (journal/one-batching-interval.md).
class BatchingInterval {
 public:
  explicit BatchingInterval(const ReplicaOptions& options) : options_(options) {}

  void count_frame(uint64_t batch_count, uint64_t entry_count);
  // `scheduling_delay` is that of Environment::get_scheduling_delay.
  void update_interval(Duration elapsed_time, Duration scheduling_delay);

  // The least time between checkpoints, and between one origin's shared blocks.
  Duration get_interval() const { return scale_interval(options_.checkpoint_interval + load_extension_); }
  // Returns `interval`, or a longer one while the processors are saturated.
  Duration scale_interval(Duration interval) const { return std::max(interval, saturation_interval_); }

 private:
  const ReplicaOptions& options_;
  // Since the last update_interval.
  uint64_t batch_count_ = 0;
  uint64_t entry_count_ = 0;
  double batches_per_second_ = 0;
  double entries_per_second_ = 0;
  Duration load_extension_{};
  Duration saturation_interval_{};
};

}  // namespace lemark
