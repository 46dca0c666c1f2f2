#pragma once

#include "rpc/conversions.h"
#include "server/request_parsing.h"
#include "server/response_charge.h"
#include "server/response_check.h"
#include "server/server_call.h"

namespace lemark {

// The thread that builds a response. A large one would delay the other connections of the RPC thread.
enum class ResponseThread : uint8_t { rpc, worker };

// Each element of a repeated message is a field.
template <typename Request>
constexpr size_t max_request_field_count = 64 + (std::is_same_v<Request, v1::FindPaymentsRequest>
                                                     ? max_searched_payment_count
                                                     : 0);

// The part of a unary call that does not depend on its message types.
class UnaryCallBase : public ServerCall {
 public:
  using ServerCall::ServerCall;
  ~UnaryCallBase() override;

  // Refuses the call while the replica is draining, and otherwise makes draining wait for it.
  void begin_client_request();

 protected:
  // Sends an encoded response, or the status of an Error.
  void finish_call(const Result<std::string>& result);
  // Thread-safe. Finishes the call with the result of `encode_response`, which runs on `thread`
  // and owns `answer_bytes`. Drops it, and refuses the call, if too many responses to the party are waiting.
  void post_response(ResponseThread thread, size_t answer_bytes,
                     std::function<std::string()> encode_response);

 private:
  virtual void handle_request(ByteView request) = 0;
  void handle_message(ByteView message) override;
  void handle_input_end() override;
  void run_or_fail(const std::function<void()>& function);

  Bytes encoded_request_;
  http2::TimePoint arrival_time_;
  size_t call_weight_ = 0;
  bool is_client_request_ = false;
};

// One unary call. Its handler answers once, directly or through create_callback.
template <typename Request, typename Response>
class UnaryCall final : public UnaryCallBase {
 public:
  using Handler = void (*)(ServiceContext&, UnaryCall&);

  UnaryCall(ServiceLoop& loop, SharedCaller caller, size_t max_request_bytes, Handler handler)
      : UnaryCallBase(loop, std::move(caller), max_request_bytes), handler_(handler) {}

  const Request& get_request() const { return request_; }
  void send_response(const Response& response) { finish_call(response.SerializeAsString()); }

  // Returns a callback for the replica thread. It fails the call on an Error, and otherwise answers with
  // build_response(value), which may throw an Error.
  template <typename Value, typename Builder>
  Callback<Value> create_callback(Builder build_response, ResponseThread thread = ResponseThread::rpc) {
    return [this, self = shared_from_this(), build_response, thread](Result<Value> result) {
      size_t answer_bytes = 0;
      if constexpr (requires(const Value& value) { estimate_answer_bytes(value); }) {
        if (const auto* value = std::get_if<Value>(&result)) answer_bytes = estimate_answer_bytes(*value);
      }
      post_response(thread, answer_bytes, [this, build_response, result = std::move(result)]() mutable {
        if (const auto* error = std::get_if<Error>(&result)) throw Error(*error);
        auto& value = std::get<Value>(result);
        const Response response = build_response(value);
        bool is_valid = true;
        if constexpr (requires { serialize_answer(value); })
          is_valid = passes_response_check(response, value);
        if (!is_valid) throw reject_misencoded_response();
        return response.SerializeAsString();
      });
    };
  }

  // The same for a confidential answer, whose state may be from after the removal of the caller's key.
  template <typename Value, typename Builder>
  Callback<Value> create_read_callback(Builder build_response, ResponseThread thread = ResponseThread::rpc) {
    const auto build_if_permitted = [this, build_response](Value& value) {
      context_.callers.require_current_caller(*caller_);
      return build_response(value);
    };
    return [this, callback = create_callback<Value>(build_if_permitted, thread)](Result<Value> result) {
      context_.host.refresh_callers();
      // An error such as not_found describes that state too.
      try {
        if (std::holds_alternative<Error>(result)) context_.callers.require_current_caller(*caller_);
      } catch (const Error& error) {
        result = error;
      }
      callback(std::move(result));
    };
  }

 private:
  void handle_request(ByteView request) override {
    require_field_count(request, max_request_field_count<Request>);
    request_ = http2::parse_proto<Request>(request);
    request_.DiscardUnknownFields();
    handler_(context_, *this);
  }

  const Handler handler_;
  Request request_;
};

}  // namespace lemark
