#pragma once

#include "client/backoff.h"
#include "client/types.h"

namespace lemark {

// Chooses the time between one client's partial batches. Each batch costs every replica as much as about ten
// transfers, so the clients of a busy ledger wait longer for a batch of a few (journal/cpu-per-transfer.md).
class BatchPacer {
 public:
  // Of an answered batch.
  void record_latency(Duration latency);
  // Of a new batch, which follows the previous one after `elapsed_time`.
  void record_batch(size_t transfer_count, Duration elapsed_time);
  // `index` is that of a transfer that has just committed.
  void record_commit_index(LogIndex index, TimePoint now);
  Duration get_interval(const ClientOptions& options) const;
  // The time between writes of a few full but small batches, which then share a packet. A packet costs both
  // ends more than a signature does.
  Duration get_write_interval() const;

 private:
  Duration smoothed_latency_{};
  // Moving sums over the batches.
  Duration batch_time_{};
  double transfer_count_ = 0;
  double entries_per_second_ = 0;  // Of the whole ledger.
  LogIndex sample_index_ = 0;
  std::optional<TimePoint> sample_time_;
};

}  // namespace lemark
