#pragma once

#include <grpcpp/grpcpp.h>

#include "rpc/conversions.h"
#include "server/service_context.h"

namespace lemark {

// The part of a unary call that does not depend on its message types.
class CallBase : public std::enable_shared_from_this<CallBase> {
 public:
  explicit CallBase(ServiceContext& context) : context_(context) {}
  virtual ~CallBase();

  // Authenticates the caller, applies its limits, and runs `handler`. An Error from it fails the call.
  void admit_call(grpc::CompletionQueue& queue, size_t request_bytes, std::function<void()> handler);
  const Caller& get_caller() const { return *caller_; }
  grpc::ServerContext& get_server_context() { return server_context_; }
  // Refuses the call while the replica is draining, and otherwise makes draining wait for it.
  void begin_client_request();

 protected:
  void run_or_fail(const std::function<void()>& function);
  // Runs `task` off the replica thread. An Error from it fails the call.
  void post_to_workers(std::function<void()> task);
  void* create_finish_tag();

 private:
  virtual void send_error(const grpc::Status& status) = 0;

  ServiceContext& context_;
  grpc::ServerContext server_context_;
  SharedCaller caller_;
  std::chrono::steady_clock::time_point arrival_time_;
  size_t call_weight_ = 0;
  bool is_client_request_ = false;
};

// One unary call. Its handler answers once, from any thread, directly or through create_callback.
template <typename Request, typename Response>
class UnaryCall : public CallBase {
 public:
  using CallBase::CallBase;

  Request& get_request() { return request_; }
  grpc::ServerAsyncResponseWriter<Response>& get_writer() { return writer_; }
  void send_response(const Response& response) {
    writer_.Finish(response, grpc::Status::OK, create_finish_tag());
  }

  // Returns a callback for the replica thread. It fails the call on an Error, and otherwise answers with
  // build_response(value), which runs on a worker thread and may throw an Error.
  template <typename Value, typename Builder>
  Callback<Value> create_callback(Builder build_response) {
    return [this, self = shared_from_this(), build_response](Result<Value> result) {
      post_to_workers([this, build_response, result = std::move(result)]() mutable {
        if (const auto* error = std::get_if<Error>(&result)) throw Error(*error);
        send_response(build_response(std::get<Value>(result)));
      });
    };
  }

 private:
  void send_error(const grpc::Status& status) override {
    writer_.FinishWithError(status, create_finish_tag());
  }

  Request request_;
  grpc::ServerAsyncResponseWriter<Response> writer_{&get_server_context()};
};

}  // namespace lemark
