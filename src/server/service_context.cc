#include "server/service_context.h"

namespace lemark {
namespace {

struct CompletionTag {
  std::function<void(bool)> handle_completion;
  // gRPC is not instrumented, so ThreadSanitizer sees the hand-off only through this flag.
  std::atomic<bool> is_published = false;
};

}  // namespace

void ServiceContext::require_call_capacity(const Caller& caller, size_t call_count) const {
  if (call_count <= config.limits.max_active_call_count) return;
  throw_error(ErrorCode::overloaded, "{} has {} calls in progress, its limit", caller.name,
              config.limits.max_active_call_count);
}

void ServiceContext::require_serving() const {
  if (is_draining) throw_error(ErrorCode::unavailable, "r{} is draining", config.replica.id);
}

void* create_completion_tag(std::function<void(bool is_ok)> handle_completion) {
  auto* tag = new CompletionTag{std::move(handle_completion)};
  tag->is_published.store(true, std::memory_order_release);
  return tag;
}

void run_completion_queue(grpc::CompletionQueue& queue) {
  void* pointer = nullptr;
  bool is_ok = false;
  while (queue.Next(&pointer, &is_ok)) {
    const std::unique_ptr<CompletionTag> tag(static_cast<CompletionTag*>(pointer));
    LEMARK_CHECK(tag->is_published.load(std::memory_order_acquire), "unpublished completion tag");
    tag->handle_completion(is_ok);
  }
}

void schedule_on_queue(grpc::CompletionQueue& queue, Duration delay, std::function<void()> task) {
  const auto alarm = std::make_shared<grpc::Alarm>();
  alarm->Set(&queue, gpr_time_from_micros(delay.count(), GPR_TIMESPAN),
             create_completion_tag([alarm, task = std::move(task)](bool /*is_ok*/) { task(); }));
}

}  // namespace lemark
