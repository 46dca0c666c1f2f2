#include "server/unary_call.h"

#include "rpc/credentials.h"

namespace lemark {

CallBase::~CallBase() {
  if (caller_) caller_->usage->active_call_count -= call_weight_;
  if (is_client_request_) --context_.active_request_count;
}

void CallBase::admit_call(grpc::CompletionQueue& queue, size_t request_bytes, std::function<void()> handler) {
  arrival_time_ = std::chrono::steady_clock::now();
  run_or_fail([&] {
    caller_ = context_.callers.get_caller(get_caller_key(server_context_),
                                          get_configuration_number(server_context_));
    call_weight_ = get_call_weight(request_bytes);
    context_.require_call_capacity(*caller_, caller_->usage->active_call_count += call_weight_);
    // A refusal would cost as much as an answer, and would let a polling loop run faster.
    const Duration delay = caller_->usage->rate_limiter.reserve_events(call_weight_, arrival_time_);
    if (delay == Duration::zero()) return handler();
    context_.metrics.count_event("call_throttled");
    schedule_on_queue(queue, delay, [self = shared_from_this(), handler = std::move(handler)] {
      self->run_or_fail(handler);
    });
  });
}

void CallBase::begin_client_request() {
  is_client_request_ = true;
  ++context_.active_request_count;
  context_.require_serving();
}

void CallBase::run_or_fail(const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    context_.metrics.count_request_error(error.get_code());
    send_error(to_grpc_status(error));
  }
}

void CallBase::post_to_workers(std::function<void()> task) {
  context_.workers.submit_task(
      [self = shared_from_this(), task = std::move(task)] { self->run_or_fail(task); });
}

void* CallBase::create_finish_tag() {
  if (is_client_request_) {
    context_.metrics.record_call(
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - arrival_time_));
  }
  return create_completion_tag([self = shared_from_this()](bool /*is_ok*/) {});
}

}  // namespace lemark
