#pragma once

#include <atomic>

#include "api/requests.h"
#include "service/admission_controller.h"

namespace lemark {

// A client's SubmitCallback, through which only AnswerGate can send anything but a refusal.
class GuardedSubmitCallback {
 public:
  GuardedSubmitCallback() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  GuardedSubmitCallback(std::invocable<SubmitUpdate> auto callback) : send_update_(std::move(callback)) {}

  void operator()(SubmitUpdate refusal) const {
    LEMARK_CHECK(refusal.pending.empty() && refusal.receipts.empty() && refusal.expired_offsets.empty(),
                 "a refusal reports the status of a transfer");
    send_update_(std::move(refusal));
  }

 private:
  friend class AnswerGate;

  SubmitCallback send_update_;
};

// A client's request with a batch whose signature is verified.
struct Submission {
  SharedBatch batch;
  GuardedSubmitCallback callback;        // Its final call can come from a pool thread.
  bool may_forward = false;              // Without it, only the leader serves the request.
  std::optional<LogIndex> lookup_index;  // If set, the batch is refused once Ledger::is_lookup_stale.
  bool omits_pending = false;
  // Any thread sets it once the client has gone. The batch is then sent to no further leader.
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
  std::vector<ReferenceCheck> reference_checks;  // Empty, or one per transfer.
  uint8_t stream_number = 0;                     // A member's batches with the same number stay in order.
  std::shared_ptr<AdmissionController::Ticket> ticket;  // May be null.
  // The origin answers out_of_order itself if it has no predecessor to send. This is premature if another
  // origin has the predecessor, so it is set only after a refusal on the same client stream.
  bool checks_predecessor = false;

  bool is_abandoned() const { return is_cancelled && *is_cancelled; }
};

}  // namespace lemark
