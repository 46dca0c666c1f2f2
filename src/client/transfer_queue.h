#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "client/backoff.h"
#include "client/types.h"

namespace lemark {

// The size that a transfer counts for in a batch and in the client's limits. At least its encoded size.
size_t estimate_transfer_bytes(const Transfer& transfer);

struct QueuedTransfer {
  TransferRequest request;
  Callback<TransferAnswer> callback;
  TimePoint deadline;
};

// The transfers of one client that are not yet in a batch. Thread-safe.
class TransferQueue {
 public:
  explicit TransferQueue(const ClientOptions& options) : options_(options) {}

  // Returns true if the consumer must be woken: the queue was empty, or now holds one full batch.
  // Throws Error(overloaded) at max_queue_bytes, and leaves `transfer` as it was.
  bool push_transfer(QueuedTransfer& transfer);
  // Removes the transfers of one batch. Returns none if they do not fill it, unless `accept_partial`.
  std::vector<QueuedTransfer> take_batch(bool accept_partial);
  // Removes the transfers whose deadline is at or before `time`.
  std::vector<QueuedTransfer> take_overdue_transfers(TimePoint time);
  bool has_overdue_transfer(TimePoint time) const;
  // A transfer counts against max_queue_bytes from push_transfer until this call.
  void release_bytes(size_t byte_count);
  bool is_empty() const;

 private:
  std::vector<QueuedTransfer> take_transfers(size_t count);

  const ClientOptions& options_;
  mutable std::mutex mutex_;
  std::deque<QueuedTransfer> transfers_;
  size_t waiting_bytes_ = 0;  // Of transfers_.
  size_t unanswered_bytes_ = 0;
};

}  // namespace lemark
