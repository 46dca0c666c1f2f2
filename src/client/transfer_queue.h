#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "client/backoff.h"
#include "client/open_transfers.h"

namespace lemark {

// A batch times out with its last transfer, so its first one times out up to this much later than it should.
constexpr Duration max_deadline_extension = std::chrono::milliseconds(250);

// The size that a transfer counts for in a batch and in the client's limits. At least its encoded size.
size_t estimate_transfer_bytes(const Transfer& transfer);

// What ties a request to other calls.
struct CallRelations {
  using ExtendFunction = std::function<std::optional<TimePoint>(const Error&, TimePoint)>;

  ChainLink link;
  // If set, it is called before the request fails with an error. If a repeated call has a deadline after the
  // given time, it fails only the other calls, and returns the deadline until which the request continues.
  ExtendFunction extend_request;
};

// One call's transfer, until its answer.
struct TransferCall {
  Callback<TransferAnswer> callback;
  CallRelations relations;
  OpenTransfers::Handle transfer;
  uint64_t number = 0;  // It rises with the client's calls.

  bool is_answered() const { return !callback; }
  // Does nothing if it is answered. An exception of the callback must not pass for an error in a response.
  void deliver_result(Result<TransferAnswer> result) noexcept;
  // Delivers `error`, also to the repeated calls, and stops the later transfers of the chain.
  void fail_call(const Error& error) noexcept;
  // The caller answers the call, which counts as answered from now on.
  Callback<TransferAnswer> take_callback();
};

// A call that repeats an open transfer of another client. Most get that transfer's receipt, so it is encoded
// only if it must be sent.
struct TransferCopy {
  Callback<TransferAnswer> callback;
  CallRelations::ExtendFunction extend_request;
  OpenTransfers::Handle transfer;  // It has content.
  TimePoint deadline;
  uint64_t number = 0;  // As in TransferCall.

  bool is_answered() const { return !callback; }
};

// A batch that is not signed yet.
struct TransferBatch {
  BatchBuilder builder;
  std::vector<TransferCall> calls;  // One per transfer.
  size_t byte_count = 0;            // The sum of estimate_transfer_bytes.
  TimePoint first_deadline;
  TimePoint deadline;  // That of the last transfer.
  bool has_checked_transfer = false;
  Timestamp max_created_at = 0;
};

// The transfers of one client that are not sent yet. A transfer is encoded into its batch on the submitting
// thread, while it is still in that core's cache. Thread-safe.
class TransferQueue {
 public:
  TransferQueue(std::string member, const ClientOptions& options, bool has_external_key);

  // Moves from `call`. Returns true if the consumer must be woken: the queue was empty, or its first
  // batch has become ready. At max_queue_bytes it changes nothing and returns Error(overloaded), which is
  // much quicker than throwing it.
  Result<bool> push_transfer(const Transfer& transfer, const TransferCondition& condition, TransferCall& call,
                             TimePoint deadline);
  // The same for a copy.
  Result<bool> push_copy(TransferCopy& copy);
  // Removes a limited number of the first copies, while `should_take` returns true. It leaves
  // those that follow the first batch.
  std::vector<TransferCopy> take_copies(const std::function<bool(const TransferCopy&)>& should_take);
  // Encodes copies that take_copies has just returned, each at the position of its call.
  void insert_copies(std::vector<TransferCopy> copies);
  // Removes the first batch, if no copy precedes its end, and if it is large enough to be sent without
  // pacing or `accept_partial`, unless `should_wait` returns true for it.
  std::optional<TransferBatch> take_batch(bool accept_partial,
                                          const std::function<bool(const TransferBatch&)>& should_wait = {});
  // Removes the first batch, if no copy precedes its end, and its deadline is at or before `time`.
  std::optional<TransferBatch> take_overdue_batch(TimePoint time);
  // A transfer counts against max_queue_bytes from push_transfer until this call.
  void release_bytes(size_t byte_count);
  size_t get_batch_count() const;
  bool is_empty() const;
  // Of the batches that have not been taken.
  size_t get_queued_bytes() const;

 private:
  bool is_full(size_t byte_count) const;
  Error create_full_error() const;
  void append_transfer(std::deque<TransferBatch>& batches, const Transfer& transfer,
                       const TransferCondition& condition, TransferCall call, TimePoint deadline);
  bool is_first_copy_due() const;
  bool is_first_batch_ready() const;
  TransferBatch pop_batch();

  const std::string member_;
  const ClientOptions& options_;
  const size_t full_batch_bytes_;
  mutable std::mutex mutex_;
  std::deque<TransferBatch> batches_;
  std::deque<TransferCopy> copies_;
  uint64_t call_count_ = 0;
  size_t last_batch_bytes_ = 0;
  size_t queued_bytes_ = 0;
  size_t unanswered_bytes_ = 0;
};

}  // namespace lemark
