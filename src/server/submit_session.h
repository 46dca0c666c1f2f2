#pragma once

#include "server/denial_check.h"
#include "server/request_parsing.h"
#include "server/server_call.h"
#include "server/stream_admission.h"
#include "server/submit_queue.h"

namespace lemark {

// One Submit stream. Its batches pass through the SubmitQueue, and reach the replica in the order of arrival.
class SubmitSession final : public ServerCall, public SubmitJobOwner {
 public:
  SubmitSession(ServiceLoop& loop, SubmitQueue& queue, DenialCheck& denial_check, SharedCaller caller);

 private:
  void handle_start() override;
  void handle_message(ByteView message) override;
  void handle_input_end() override;
  void handle_output_drained() override { advance_stream(); }
  void handle_close(const http2::Status& status) override;
  void handle_dequeued_job(const SharedSubmitJob& job) override;
  void handle_checked_job(SubmitJob& job, const std::optional<Error>& error) override;

  void accept_request(ParsedSubmitRequest& parsed, const Result<SharedCaller>& caller, http2::TimePoint now);
  // Gives `job` its ticket, or else its retry_delay.
  bool try_admit_job(SubmitJob& job, http2::TimePoint now);
  void answer_probe(const SharedSubmitJob& job, bool is_draining);
  // Counts toward `limiter`, and pauses the input of this stream while that is exceeded.
  void throttle_input(http2::RateLimiter& limiter, size_t event_count);
  void charge_calls(size_t call_count) { throttle_input(usage_.rate_limiter, call_count); }
  void schedule_expiry(http2::TimePoint time);
  void cancel_expired_jobs();
  // Thread-safe.
  void post_update(const SharedSubmitJob& job, SubmitUpdate update);
  // Sends `update`, whose error is permission_denied, with the error that DenialCheck selects.
  void confirm_denial(const SharedSubmitJob& job, SubmitUpdate update);
  void refuse_job(SubmitJob& job, const Error& error);
  void add_response(SubmitJob& job, SubmitUpdate update);
  void send_responses();
  // Pauses or resumes the input, or ends the stream.
  void advance_stream();

  SubmitQueue& queue_;
  DenialCheck& denial_check_;
  const uint8_t stream_number_ = usage_.next_stream_number++;
  std::list<SharedSubmitJob> open_jobs_;
  std::deque<SharedSubmitJob> dequeued_jobs_;  // Until they and all earlier ones are checked.
  size_t waiting_bytes_ = 0;
  StreamAdmission admission_{context_.admission_controller, usage_.admission_account};
  std::optional<http2::EventLoop::TimerId> throttle_timer_;
  std::optional<http2::EventLoop::TimerId> expiry_timer_;
  std::optional<http2::Status> end_status_;  // Set once the input has ended.

  bool groups_responses_ = false;
  std::optional<v1::SubmitResponse> response_;  // With its further responses.
  size_t response_receipt_count_ = 0;
};

}  // namespace lemark
