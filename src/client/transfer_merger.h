#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "client/connections.h"
#include "client/transfer_queue.h"

namespace lemark {

// Joins a transfer that one client submits again, while it is unanswered, to the open request, if
// both have the same content and condition. The request lasts until the deadline of its last call.
// Thread-safe.
class TransferMerger {
 public:
  using SendFunction = std::function<void(const TransferRequest&, Callback<TransferAnswer>,
                                          TimePoint deadline, CallRelations)>;

  // Without `has_created_at`, `send_transfer` chooses that field. Beyond max_queue_bytes of waiting
  // transfers, each further one is sent.
  TransferMerger(Connections& connections, bool has_created_at, SendFunction send_transfer)
      : connections_(connections),
        has_created_at_(has_created_at),
        send_transfer_(std::move(send_transfer)) {}

  // If the open request ends without a final receipt, `transfer` is sent after all. One with `link` needs a
  // position behind its predecessors, so it joins no request.
  void submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback, ChainLink link);

 private:
  struct Repetition {
    std::shared_ptr<const TransferRequest> transfer;  // Equal repetitions share it.
    Callback<TransferAnswer> callback;
    TimePoint deadline;
    bool precedes_request = false;  // The call began before the open request.
    size_t byte_count = 0;          // Its part of repetition_bytes_.
  };
  struct Entry {
    Callback<TransferAnswer> callback;  // Null after its timeout.
    TimePoint deadline;
    std::vector<Repetition> repetitions;
    bool is_failing = false;  // All calls get the request's error.
  };

  void add_call(const TransferRequest& transfer, Callback<TransferAnswer> callback, TimePoint deadline,
                bool precedes_request);
  // As CallRelations::extend_request.
  std::optional<TimePoint> extend_request(uint64_t key, const Error& error, TimePoint time);
  void deliver_result(uint64_t key, Result<TransferAnswer> result);
  bool is_receipt_of(const Receipt& receipt, const TransferRequest& transfer) const;
  // Fails the repetitions of `key` that are overdue at `deadline`, if their open request outlasts it.
  void schedule_timeout(uint64_t key, TimePoint deadline);
  void fail_overdue_repetitions(uint64_t key);

  Connections& connections_;
  const bool has_created_at_;
  const SendFunction send_transfer_;
  std::mutex mutex_;
  size_t repetition_bytes_ = 0;
  absl::flat_hash_map<uint64_t, Entry> entries_;  // By a hash of the request.
};

}  // namespace lemark
