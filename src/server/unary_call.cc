#include "server/unary_call.h"

namespace lemark {
namespace {

// Toward the party's call rate, a response counts as one further call per this many bytes.
constexpr size_t response_bytes_per_call = size_t{64} << 10;
// A worker's task costs its bytes.
constexpr size_t min_response_cost = size_t{4} << 10;

}  // namespace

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
  const auto& encoded = std::get<std::string>(result);
  if (const size_t call_count = encoded.size() / response_bytes_per_call; call_count > 0)
    usage_.rate_limiter.reserve_events(call_count, http2::Clock::now());
  send_message(to_byte_view(encoded));
  finish_output();
}

void UnaryCallBase::post_response(ResponseThread thread, size_t answer_bytes,
                                  std::function<std::string()> encode_response) {
  const auto charge = std::make_shared<ResponseCharge>(caller_->usage);
  const auto post_result = [this, self = shared_from_this(), charge](Result<std::string> result) {
    get_loop().post_task([this, self, charge, result = std::move(result)] { finish_call(result); });
  };
  if (const auto error = charge->find_limit_error(); error && answer_bytes > 0) return post_result(*error);
  charge->set_bytes(answer_bytes);
  if (thread == ResponseThread::rpc) {
    return get_loop().post_task(
        [this, self = shared_from_this(), charge, encode_response = std::move(encode_response)] {
          if (is_open()) finish_call(capture_error(encode_response));
        });
  }
  context_.workers.submit_fair_task(
      usage_.worker_share, std::max(answer_bytes, min_response_cost),
      [answer_bytes, charge, post_result, encode_response = std::move(encode_response)] {
        // An answer without a size, such as the configuration history, is charged only once it is encoded.
        if (const auto error = charge->find_limit_error(); error && answer_bytes == 0)
          return post_result(*error);
        Result<std::string> result = capture_error(encode_response);
        if (const auto* encoded = std::get_if<std::string>(&result)) charge->set_bytes(encoded->size());
        post_result(std::move(result));
      });
}

}  // namespace lemark
