#pragma once

#include <map>
#include <set>

#include "client/batch_attempts.h"
#include "client/batch_pacer.h"
#include "client/origin_stream.h"
#include "client/reader.h"
#include "client/reference_quorum.h"
#include "client/send_window.h"
#include "client/transfer_merger.h"
#include "common/clock.h"

namespace lemark {

// Batches, signs, sends and retries one client's transfers, and verifies their receipts.
// Methods run on the executor's thread, unless they are marked as thread-safe.
//
// A transfer leaves at once if no batch is in flight or its batch is large. Otherwise batches are paced, and
// each takes whatever is waiting: batches grow with the load.
//
// Any replica can execute a batch that it has seen. So one that requires unused references leaves only after
// a ReferenceQuorum, and with a signed BatchCondition. Later batches wait behind it.
class Submitter {
 public:
  Submitter(Connections& connections, Reader& reader);

  // Both are thread-safe. If the condition may not hold, the answer is `unknown`, with an unsent_transfer.
  // The first checks a UUID at any age, and the spellings of any other reference.
  void submit_transfer(const TransferRequest& request, Callback<TransferAnswer> callback);
  void submit_transfer(const TransferRequest& request, Callback<TransferAnswer> callback,
                       SendCondition condition);
  // Fails every unanswered transfer.
  void fail_transfers(const Error& error);
  void close_stream() { stream_.close_stream(); }

 private:
  struct Batch {
    SharedBatch signed_batch;
    FormatVersion format_version = 0;                 // The ledger's, when the batch was signed.
    std::vector<Callback<TransferAnswer>> callbacks;  // One per transfer; null once it is answered.
    size_t byte_count = 0;
    TimePoint deadline;
    TimePoint send_time;
    std::optional<TimePoint> retry_time;  // Set while the batch waits to be sent again.
    Backoff backoff{std::chrono::milliseconds(20), std::chrono::milliseconds(500)};
    bool is_postdated = false;  // It waits for its created_at, outside the limits on batches in flight.
    std::string failure_message;
    std::vector<SendCondition> conditions;  // One per transfer.
    std::shared_ptr<BatchAttempts> attempts = std::make_shared<BatchAttempts>();
    std::shared_ptr<ReferenceQuorum> quorum;  // While it runs, for the transfers of signed_batch.
    bool is_checked = false;
    std::optional<Timestamp> check_time;  // From the quorum, unless the ledger has an earlier format version.
    bool is_held = false;  // It waits for its quorum, or for an earlier batch in blocking_ids_.
  };
  using BatchMap = std::map<uint64_t, Batch>;

  void enqueue_transfer(const TransferRequest& request, Callback<TransferAnswer> callback, TimePoint deadline,
                        SendCondition condition);
  void advance_state();
  void schedule_wakeup(TimePoint time);
  void cancel_wakeup();
  void fail_overdue_batches(TimePoint now);
  void drop_late_batches(TimePoint now);
  void check_deadlines(TimePoint now);
  void send_waiting_transfers(TimePoint now);
  TimePoint get_next_partial_time() const;
  void sign_queued_batch(Batch& batch, TransferBatch queued);
  void sign_unanswered_transfers(Batch& batch);
  void send_batch(BatchMap::iterator position);
  void start_quorum(BatchMap::iterator position);
  void finish_quorum(BatchMap::iterator position, std::span<const uint32_t> offsets,
                     const Result<ReferenceAnswer>& result);
  // True if the ledger was idle for so long that the batch's check may have expired.
  bool has_old_check(const Batch& batch) const;
  void release_held_batches();

  void resend_batches();
  void handle_stream_failure(const Error& error);
  void handle_update(uint64_t request_id, SubmitUpdate update, Duration retry_delay);
  void report_pending_runs(const Batch& batch, const std::vector<PendingRun>& runs) const;
  void deliver_receipts(Batch& batch, ReceiptRun run);
  static void return_transfer(Batch& batch, size_t offset, std::string_view spelling = {});
  // These two return true if they have answered a transfer.
  bool return_transfers_of_other_recovery(Batch& batch) const;
  static bool return_refused_transfers(Batch& batch, const SubmitUpdate& update);
  void confirm_expiry(Batch& batch, uint32_t offset);
  // Drops the answered transfers of `batch`, and sets the time to send the others again.
  void prepare_retry(Batch& batch, const Error& error, Duration retry_delay);
  void set_postdated(Batch& batch, bool is_postdated);
  void fail_batch(BatchMap::iterator position, const Error& error);
  void fail_queued_batch(TransferBatch& batch, const Error& error);
  void erase_batch(BatchMap::iterator position);

  Connections& connections_;
  const ClientOptions& options_;
  Reader& reader_;
  TransferQueue queue_;
  TransferMerger merger_;
  OriginStream stream_;
  SendWindow window_{options_.uses_congestion_control};
  BatchMap batches_;                 // By request ID.
  std::set<uint64_t> blocking_ids_;  // The batches that are held, or sent with has_old_check.
  uint64_t last_request_id_ = 0;
  size_t in_flight_bytes_ = 0;
  size_t postdated_batch_count_ = 0;
  size_t postdated_bytes_ = 0;  // A part of in_flight_bytes_.
  BatchPacer pacer_;
  TimePoint last_batch_time_;
  TimePoint resume_time_;  // No new batch is sent before it, after the origin reported overload.
  TimePoint next_check_time_;
  TimePoint wakeup_time_ = TimePoint::max();
  Executor::Timer wakeup_timer_;  // Valid unless wakeup_time_ is the maximum.
};

}  // namespace lemark
