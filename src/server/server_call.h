#pragma once

#include "http2/stream.h"
#include "server/response_check.h"
#include "server/service_loop.h"

namespace lemark {

// A call of a known party. Like every stream, it is used only on its RPC thread.
class ServerCall : public http2::Stream {
 public:
  ServerCall(ServiceLoop& loop, SharedCaller caller, size_t max_message_bytes)
      : Stream(max_message_bytes),
        loop_(loop),
        context_(loop.get_context()),
        caller_(std::move(caller)),
        usage_(*caller_->usage) {}

  // As of the start of the call. Thread-safe.
  const Caller& get_caller() const { return *caller_; }
  void post_request(ReplicaHost::Request request) { loop_.post_request(std::move(request)); }
  void post_read(auto method, auto query, auto callback) {
    loop_.post_read(*caller_, method, std::move(query), std::move(callback));
  }

 protected:
  // Governance may have rotated the key or suspended the member since the call started.
  SharedCaller get_current_caller() const { return context_.callers.get_caller(caller_->public_key); }

  // Thread-safe. Raises an alert, and returns the error that replaces the response.
  Error reject_misencoded_response() {
    check_all_responses();
    get_loop().post_task(
        [&loop = loop_] { loop.post_request([](Replica& replica) { replica.report_misencoded_answer(); }); });
    return {ErrorCode::unavailable, "the encoded response differs from the replica's answer"};
  }

  // Runs `task` once `limiter` permits `call_count` more calls, unless the call has ended by then. Returns
  // false instead if that takes over `max_delay`. Below that, a refusal would cost as much as an answer, and
  // would let a polling loop run faster.
  bool try_run_when_permitted(http2::RateLimiter& limiter, size_t call_count, Duration max_delay,
                              const auto& task) {
    const http2::TimePoint now = http2::Clock::now();
    const std::optional<Duration> delay = limiter.try_reserve_events(call_count, now, max_delay);
    if (delay == Duration::zero()) {
      task();
    } else if (delay) {
      context_.metrics.count_event("call_throttled");
      get_loop().schedule_task(now + *delay, [self = shared_from_this(), task] {
        if (self->is_open()) task();
      });
    } else {
      context_.metrics.count_event("call_refused_for_rate");
      usage_.quota.input_limiter.reserve_events(call_count * refused_call_input_bytes, now);
    }
    return delay.has_value();
  }

  // The same for the party's call rate. Throws create_rate_error() if the call's deadline precedes its turn.
  void run_when_permitted(size_t call_count, const auto& task) {
    const auto timeout = std::chrono::floor<Duration>(get_deadline() - http2::Clock::now());
    if (!try_run_when_permitted(usage_.rate_limiter, call_count,
                                std::clamp(timeout, Duration::zero(), max_call_delay), task))
      throw create_rate_error();
  }

  static Error create_rate_error() {
    return {ErrorCode::overloaded,
            "the caller's earlier calls use its call rate for longer than the timeout"};
  }

  // This charge to the party's input rate permits about 120,000 such refusals per second.
  static constexpr size_t refused_call_input_bytes = size_t{8} << 10;
  // Cancelled calls keep their reservations, so only this bounds the debt of calls without a deadline.
  static constexpr Duration max_call_delay = std::chrono::minutes(1);

  ServiceLoop& loop_;
  ServiceContext& context_;
  const SharedCaller caller_;
  CallerUsage& usage_;
};

}  // namespace lemark
