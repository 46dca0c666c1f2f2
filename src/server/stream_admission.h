#pragma once

#include "api/requests.h"
#include "lemark/v1/ledger.pb.h"
#include "service/admission_controller.h"

namespace lemark {

// True if, after `update`, the successors that the client has already signed are probably out of order.
bool leaves_stream_gap(const SubmitUpdate& update);

// Applies the AdmissionController to one Submit stream. Execution skips a batch whose predecessor was
// refused, at almost the cost of a payment, so such batches must not displace those that can execute. Until a
// retry delay ends, each request with age_ms is refused for overload. After it, only those successors are, as
// out_of_order.
class StreamAdmission {
 public:
  StreamAdmission(AdmissionController& controller, AdmissionController::Account& account)
      : controller_(controller), account_(account) {}

  // Returns nothing if `request` is admitted. The controller decides only if `is_refusable`.
  std::optional<Duration> find_retry_delay(const v1::SubmitRequest& request, bool is_refusable, Duration now);
  // Returns the final answer if the unverified batch follows a refused one, and records that refusal.
  std::optional<SubmitUpdate> find_order_refusal(const v1::SubmitRequest& request, Duration now);
  void record_refusal(const v1::SubmitRequest& request);
  void record_admission(const v1::SubmitRequest& request);

  // For every answer of the stream. The replica can still drop an admitted batch.
  void record_update(const SubmitUpdate& update, Duration now);
  // See Submission::checks_predecessor.
  bool checks_predecessors(Duration now) const { return now < predecessor_check_deadline_; }

 private:
  // The sequences of one signed stream that were refused, and not admitted since.
  struct RefusedRange {
    uint64_t stream_id = 0;
    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
  };

  AdmissionController& controller_;
  AdmissionController::Account& account_;
  Duration retry_time_{};  // Of the last request that the controller has refused.
  std::optional<RefusedRange> refused_range_;
  Duration predecessor_check_deadline_{};
};

}  // namespace lemark
