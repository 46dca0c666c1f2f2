#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "client/transfer_queue.h"

namespace lemark {

// Lets a transfer that one client submits again, while it is unanswered, wait for the first call's receipt.
// Thread-safe.
class TransferMerger {
 public:
  using SendFunction =
      std::function<void(const TransferRequest&, Callback<TransferAnswer>, TimePoint deadline)>;

  // Beyond `max_bytes` of waiting transfers, each further one is sent.
  TransferMerger(size_t max_bytes, SendFunction send_transfer)
      : max_bytes_(max_bytes), send_transfer_(std::move(send_transfer)) {}

  // If the first call ends without a receipt, `transfer` is sent after all, with its own `deadline`.
  void submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                       TimePoint deadline);

 private:
  struct Repetition {
    TransferRequest transfer;
    Callback<TransferAnswer> callback;
    TimePoint deadline;
  };
  struct Entry {
    Callback<TransferAnswer> callback;
    std::vector<Repetition> repetitions;
  };

  void deliver_result(uint64_t key, Result<TransferAnswer> result);

  const size_t max_bytes_;
  const SendFunction send_transfer_;
  std::mutex mutex_;
  size_t repetition_bytes_ = 0;
  absl::flat_hash_map<uint64_t, Entry> entries_;  // By a hash of the reference and created_at.
};

}  // namespace lemark
