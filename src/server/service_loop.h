#pragma once

#include "http2/event_loop.h"
#include "server/service_context.h"

namespace lemark {

// Only the sender of a transfer knows its created_at.
inline bool is_poll(const StatusQuery& query) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  return key != nullptr && key->created_at;
}
inline bool is_poll(const BalanceQuery& /*query*/) { return false; }

// One RPC thread's connection to the replica. What an iteration produces reaches the replica thread as one
// task. Methods run on the RPC thread.
class ServiceLoop {
 public:
  ServiceLoop(ServiceContext& context, http2::EventLoop& event_loop)
      : context_(context), event_loop_(event_loop) {}

  // Both are thread-safe.
  ServiceContext& get_context() const { return context_; }
  http2::EventLoop& get_event_loop() const { return event_loop_; }

  void post_request(ReplicaHost::Request request);
  // Calls `method` of the replica once the ReadScheduler gives `caller` a turn.
  template <typename Query, typename Answer>
  void post_read(const Caller& caller, void (Replica::*method)(Query, Callback<Answer>), Query query,
                 std::type_identity_t<Callback<Answer>> callback) {
    auto& reads = is_poll(query) ? get_handoff().polls : get_handoff().reads;
    auto start_read = [&host = context_.host, method, query = std::move(query),
                       callback = std::move(callback)](const Error* error) mutable {
      if (error != nullptr) return callback(*error);
      (host.get_replica().*method)(std::move(query), std::move(callback));
    };
    reads.push_back({caller.usage.get(), std::move(start_read)});
  }
  // The first `arrival_time` of each iteration is a sample of the stage `intake`.
  void post_submission(Submission submission, http2::TimePoint arrival_time);

 private:
  struct Handoff {
    std::vector<Submission> submissions;
    std::vector<ReplicaHost::Request> requests;
    std::vector<ReadScheduler::Read> reads;
    std::vector<ReadScheduler::Read> polls;
    http2::TimePoint arrival_time;
  };

  Handoff& get_handoff();

  ServiceContext& context_;
  http2::EventLoop& event_loop_;
  std::shared_ptr<Handoff> handoff_;
};

}  // namespace lemark
