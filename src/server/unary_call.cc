#include "server/unary_call.h"

namespace lemark {

UnaryCallBase::~UnaryCallBase() {
  usage_.active_call_count -= call_weight_;
  if (is_client_request_) --context_.active_request_count;
}

void UnaryCallBase::handle_message(ByteView message) {
  pause_input();
  arrival_time_ = http2::Clock::now();
  call_weight_ = get_call_weight(message.size());
  run_or_fail([&] {
    context_.require_call_capacity(*caller_, usage_.active_call_count += call_weight_);
    encoded_request_ = to_bytes(message);
    run_when_permitted(call_weight_, [this] {
      run_or_fail([this] { handle_request(std::exchange(encoded_request_, {})); });
    });
  });
}

void UnaryCallBase::handle_input_end() {
  finish_call(Error(ErrorCode::invalid_argument, "the call has no request"));
}

void UnaryCallBase::begin_client_request() {
  is_client_request_ = true;
  ++context_.active_request_count;
  context_.require_serving();
}

void UnaryCallBase::run_or_fail(const std::function<void()>& function) {
  try {
    function();
  } catch (const Error& error) {
    finish_call(error);
  }
}

void UnaryCallBase::finish_call(const Result<std::string>& result) {
  if (is_client_request_) context_.metrics.record_call(get_elapsed_time(arrival_time_));
  if (const auto* error = std::get_if<Error>(&result)) {
    context_.metrics.count_request_error(error->get_code());
    return finish_output(http2::to_status(*error));
  }
  send_message(to_byte_view(std::get<std::string>(result)));
  finish_output();
}

void UnaryCallBase::post_response(ResponseThread thread, std::function<std::string()> encode_response) {
  if (thread == ResponseThread::rpc) {
    return get_loop().post_task(
        [this, self = shared_from_this(), encode_response = std::move(encode_response)] {
          if (is_open()) finish_call(capture_error(encode_response));
        });
  }
  context_.workers.submit_task(
      [this, self = shared_from_this(), encode_response = std::move(encode_response)] {
        get_loop().post_task([this, self, result = capture_error(encode_response)] { finish_call(result); });
      });
}

}  // namespace lemark
