#include "server/service_context.h"

namespace lemark {
void ServiceContext::require_call_capacity(const Caller& caller, size_t call_count) const {
  if (call_count <= config.limits.max_active_call_count) return;
  throw_error(ErrorCode::overloaded, "{} has {} calls in progress, its limit", caller.name,
              config.limits.max_active_call_count);
}

void ServiceContext::require_serving() const {
  if (is_draining) throw_error(ErrorCode::unavailable, "r{} is draining", config.replica.id);
}

void schedule_on_queue(grpc::CompletionQueue& queue, Duration delay, std::function<void()> task) {
  const auto alarm = std::make_shared<grpc::Alarm>();
  alarm->Set(&queue, gpr_time_from_micros(delay.count(), GPR_TIMESPAN),
             create_completion_tag([alarm, task = std::move(task)](bool /*is_ok*/) { task(); }));
}

}  // namespace lemark
