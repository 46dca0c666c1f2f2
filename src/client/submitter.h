#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "client/abandoned_requests.h"
#include "client/batch_pacer.h"
#include "client/copy_delay.h"
#include "client/expiry_horizon.h"
#include "client/expiry_probe.h"
#include "client/origin_stream.h"
#include "client/reader.h"
#include "client/send_window.h"
#include "client/stream_order.h"
#include "client/transfer_queue.h"
#include "common/clock.h"

namespace lemark {

// Batches, signs, sends and retries one client's transfers, and verifies their receipts.
// Methods run on the executor's thread, unless they are marked as thread-safe.
//
// A transfer leaves at once if no batch is in flight or its batch is large. Otherwise batches are paced, and
// each takes whatever is waiting: batches grow with the load. An external key signs one batch at a time, so
// they also grow with its latency.
//
// No step costs more than O(log n) for each batch or call that it changes, where n is the backlog. Signing
// and sending run in the time slices of the SendScheduler.
//
// A refusal for overload pauses the whole stream. The refused attempts are then sent again, unchanged and in
// order, before any other.
//
// A batch stays in the StreamOrder until a receipt proves that it has executed, or it has failed, or two
// replicas report that execution has skipped it or that it is too old. So no single replica can make a later
// batch pass it.
// Once it has failed, the later transfers of its chains are not signed again. A request that a repeated call
// still waits for does not fail, and so keeps its position.
class Submitter {
 public:
  // Returns the callback that a copy needs once it is sent, and so can be skipped.
  using CallbackWrapper = std::function<Callback<TransferAnswer>(
      const TransferRequest& transfer, Callback<TransferAnswer> callback, TimePoint deadline)>;

  Submitter(Connections& connections, Reader& reader);

  // Requires that no transfer has been submitted.
  void set_callback_wrapper(CallbackWrapper wrapper) { wrap_callback_ = std::move(wrapper); }
  // Thread-safe. If another client of the context has the same transfer open, and `relations` has no link,
  // this moves from `callback` and `relations`, queues a TransferCopy and returns true.
  bool try_submit_copy(const TransferRequest& transfer, const TransferCondition& condition,
                       Callback<TransferAnswer>& callback, TimePoint deadline, CallRelations& relations);
  // Thread-safe. The answer can have a skip_reason other than out_of_order.
  void submit_transfer(const Transfer& transfer, const TransferCondition& condition,
                       Callback<TransferAnswer> callback, TimePoint deadline, CallRelations relations = {});
  // Fails every unanswered transfer.
  void fail_transfers(const Error& error);
  void close_stream() { stream_.close_stream(); }

 private:
  // A replica executes a transfer that is up to 5 s ahead of ledger time. One that it has refused further
  // ahead of this host's clock than this is sent again only rarely.
  static constexpr Duration min_postdating = std::chrono::seconds(5);

  struct Batch {
    // The next attempt, or the one that is in flight or to be resent. Exactly one of the two is set, except
    // while the signing thread has the attempt.
    std::optional<BatchBuilder> builder;
    SharedBatch signed_batch;
    bool has_checked_transfer = false;
    std::vector<TransferCall> calls;  // One per transfer.
    size_t byte_count = 0;
    Timestamp max_created_at = 0;
    TimePoint submission_time;  // Of its oldest transfer.
    TimePoint deadline;
    TimePoint send_time;
    TimePoint retry_time;  // `builder` is not sent before it.
    Backoff backoff{std::chrono::milliseconds(20), std::chrono::milliseconds(500)};
    bool is_postdated = false;  // It waits for its created_at, outside the limits on batches in flight.
    std::string failure_message;
    std::shared_ptr<BatchAttempts> attempts = std::make_shared<BatchAttempts>();
    bool is_confirming = false;          // The origin has answered, and a second replica has the attempt.
    ReplicaSet confirming_replicas = 0;  // Each voter is asked once before any is asked again.
  };
  using BatchMap = std::map<uint64_t, Batch>;
  using TimeIndex = absl::btree_set<std::pair<TimePoint, uint64_t>>;  // With batch IDs.
  // What one replica reports, without proof, about the transfers that have no entry.
  struct Skips {
    ReplicaId replica = no_replica;
    std::map<uint32_t, std::optional<SkipReason>> reasons;  // By offset. Nothing stands for `expired`.
  };

  uint64_t compute_transfer_key(std::string_view reference) const;
  void advance_state();
  void request_time_slice();
  void run_time_slice(TimePoint end_time);
  // Follows each unit of work, so that every time slice has one.
  void check_time_slice() { is_slice_over_ = Clock::now() >= slice_end_time_; }
  void schedule_wakeup(TimePoint time);
  void cancel_wakeup();
  Error create_batch_timeout_error(const std::string& cause) const;
  void fail_overdue_batches(TimePoint now);
  // Fails the waiting batches that would reach the origin too late for an answer.
  void drop_late_batches(TimePoint now);
  bool is_in_flight(BatchMap::const_iterator position) const;
  // These three fail the calls, except those with a repetition whose deadline is after `time`.
  void abandon_batch(BatchMap::iterator position, const Error& error, TimePoint time);
  void abandon_queued_batch(TransferBatch batch, const Error& error, TimePoint time);
  // Takes, in the order of the calls, the queued batches and copies whose deadline is at or before `time`.
  // Returns whether any had no receipt.
  bool abandon_queued_calls(TimePoint time, const std::function<Error()>& create_error);
  // Such a batch creates no entry, and its answer can wait for an archive, so later batches may pass it.
  bool has_expired(const Batch& batch) const;
  // Starts the probe for the first batch that can be too old, and has delayed its successors.
  void probe_old_batches(TimePoint now);
  // Removes from the StreamOrder each batch that has no later created_at than `expired_time`.
  void release_expired_batches(Timestamp expired_time);
  void resend_attempts(TimePoint now);
  void send_waiting_transfers(TimePoint now);
  BatchMap::iterator add_batch(TransferBatch queued);
  // Returns the next batch to send, without the transfers whose receipts other clients have had.
  std::optional<TransferBatch> take_queued_batch(TimePoint now);
  // Whether a call from `submission_time` waits for another client's request for `transfer`.
  bool should_await_request(const OpenTransfers::Handle& transfer, TimePoint submission_time, TimePoint now);
  // Answers the copies whose transfers have receipts, and removes them from `copies`.
  void deliver_shared_receipts(std::vector<TransferCopy>& copies);
  void deliver_answered_copies();
  // Turns `copies` into ordinary transfers of the queue, except those that have receipts.
  void encode_copies(std::vector<TransferCopy> copies);
  // Ends the first copies whose deadline is at or before `time`. One with a repetition that has a later
  // deadline is encoded at its position instead. Returns whether any had no receipt.
  bool abandon_copies(TimePoint time, const std::function<Error()>& create_error);
  // Answers the transfers whose receipts other clients have had, and removes them from `batch`.
  void deliver_shared_receipts(TransferBatch& batch);
  TimePoint get_next_partial_time() const;
  void send_ordered_batches(TimePoint now);
  void send_unordered_batches(TimePoint now);
  // Must follow each change after which a batch can have `builder` and no position in the StreamOrder.
  // No copy or poll waits for such a batch.
  void index_unordered_batch(BatchMap::iterator position);
  void set_retry_time(BatchMap::iterator position, TimePoint retry_time);
  void set_deadline(BatchMap::iterator position, TimePoint deadline);
  bool can_start_attempt(TimePoint now) const;
  // Removes from `builder` the transfers that have failed, and fails those whose chain has stopped. Returns
  // false, after erasing the batch, if none is left.
  bool remove_failed_transfers(BatchMap::iterator position);
  // Signs and sends `builder`. Returns false if it must wait for its retry_time, or for a format version,
  // or if no other attempt can start before the signing thread has returned this one.
  bool try_start_attempt(BatchMap::iterator position, TimePoint now);
  void sign_on_thread(SigningThread& thread, uint64_t batch_id, std::function<SharedBatch()> sign_attempt);
  void handle_signature(uint64_t batch_id, const Result<SharedBatch>& result);
  void set_attempt(Batch& batch, SharedBatch signed_batch);
  void send_attempt(BatchMap::iterator position);
  // Whether an attempt must wait for the end of a refusal, or for the resends or the signature before it.
  bool is_paused(TimePoint now) const;

  void handle_stream_start();
  void handle_stream_failure(const Error& error);
  void handle_update(uint64_t request_id, SubmitUpdate update, OriginStream::Delays delays);
  void handle_refusal(BatchMap::iterator position, const Error& error);
  void report_pending_runs(const Batch& batch, const std::vector<PendingRun>& runs) const;
  // Answers the transfers that have a receipt in `update`. Throws an Error if `update` is wrong.
  Skips deliver_update(BatchMap::iterator position, ReplicaId replica, SubmitUpdate& update);
  void deliver_receipts(BatchMap::iterator position, ReceiptRun run, Skips& skips);
  void deliver_opening_event(TransferAnswer answer, TransferCall& call, TimePoint deadline);
  bool needs_confirmation(BatchMap::iterator position, const Skips& skips) const;
  // Sends the attempt to another replica, which executes it if the origin has only claimed `skips`.
  void start_confirmation(BatchMap::iterator position, const Skips& skips, Duration timeout);
  void finish_confirmation(BatchMap::iterator position, Skips skips, const Skips& other_skips);
  void deliver_skips(Batch& batch, const Skips& skips);
  void confirm_expiry(Batch& batch, uint32_t offset, ReplicaId unconfirmed_replica);
  // An earlier attempt or call can have executed before a suspension, and a suspended member can still read.
  // Answers each transfer with its entry, or else with `error`.
  void look_up_denied_transfers(Batch& batch, const Error& error);
  // Thread-safe. The same for one transfer.
  void look_up_denied_transfer(const Transfer& transfer, const TransferCondition& condition,
                               const Error& error, std::shared_ptr<BatchAttempts> attempts,
                               TimePoint deadline, Callback<TransferAnswer> callback);
  // Ends the attempt in flight. The unanswered transfers are signed again, at `retry_time` or later.
  void prepare_attempt(BatchMap::iterator position, TimePoint retry_time);
  void prepare_retry(BatchMap::iterator position, const Error& error, Duration retry_delay = {});
  void set_postdated(Batch& batch, bool is_postdated);
  void fail_batch(BatchMap::iterator position, const Error& error);
  void fail_queued_batch(TransferBatch& batch, const Error& error);
  void erase_batch(BatchMap::iterator position);

  Connections& connections_;
  const ClientOptions& options_;
  Reader& reader_;
  TransferQueue queue_;
  StreamOrder order_;
  ExpiryHorizon expiry_horizon_;
  ExpiryProbe expiry_probe_;
  OriginStream stream_;
  SendWindow window_{options_.uses_congestion_control};
  BatchMap batches_;                 // By request ID.
  std::set<uint64_t> resend_ids_;    // Their signed attempts are not in flight on the current stream.
  TimeIndex deadlines_;              // Of all batches.
  TimeIndex unordered_retry_times_;  // Of the batches that have `builder`, and are not in order_.
  // At most the max_created_at of each batch in order_.
  Timestamp min_created_at_ = std::numeric_limits<Timestamp>::max();
  CallbackWrapper wrap_callback_;
  bool has_requested_slice_ = false;
  bool is_slice_over_ = false;
  TimePoint slice_end_time_;
  bool is_signing_ = false;
  uint64_t last_request_id_ = 0;
  size_t in_flight_bytes_ = 0;
  size_t postdated_batch_count_ = 0;
  size_t postdated_bytes_ = 0;  // A part of in_flight_bytes_.
  BatchPacer pacer_;
  CopyDelay copy_delay_;
  AbandonedRequests abandoned_requests_;
  TimePoint last_batch_time_;
  TimePoint next_check_time_;
  TimePoint wakeup_time_ = TimePoint::max();
  Executor::Timer wakeup_timer_;  // Valid unless wakeup_time_ is the maximum.
};

}  // namespace lemark
