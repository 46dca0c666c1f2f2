#include "server/read_session.h"

#include "server/point_reads.h"
#include "server/request_parsing.h"
#include "server/response_check.h"

namespace lemark {
namespace {

constexpr size_t max_read_request_bytes = max_read_query_count * 512;
constexpr size_t max_unsent_answer_bytes = size_t{256} << 10;

}  // namespace

// It counts as an active call until its last answer is encoded.
struct ReadSession::OpenRequest {
  OpenRequest(ServiceContext& service_context, SharedCaller stream_caller, size_t weight)
      : context(service_context), caller(std::move(stream_caller)), call_weight(weight) {
    ++context.active_request_count;
    usage.active_call_count += call_weight;
  }
  ~OpenRequest() {
    usage.active_call_count -= call_weight;
    --context.active_request_count;
    context.metrics.record_call(get_elapsed_time(arrival_time));
  }

  ServiceContext& context;
  SharedCaller caller;
  CallerUsage& usage = *caller->usage;
  const size_t call_weight;
  const http2::TimePoint arrival_time = http2::Clock::now();
  uint64_t first_query_id = 0;
  std::vector<Result<ReadQuery>> queries;
};

ReadSession::ReadSession(ServiceLoop& loop, SharedCaller caller)
    : ServerCall(loop, std::move(caller), max_read_request_bytes) {
  ++usage_.active_call_count;
}

ReadSession::~ReadSession() { --usage_.active_call_count; }

void ReadSession::handle_start() { context_.require_call_capacity(*caller_, usage_.active_call_count); }

void ReadSession::handle_message(ByteView message) {
  require_field_count(message, 2 * max_read_query_count);
  const auto parsed = http2::parse_proto<v1::ReadRequest>(message);
  const size_t query_count = parsed.queries_size();
  if (query_count == 0 || query_count > max_read_query_count) {
    context_.metrics.count_request_error(ErrorCode::invalid_argument);
    throw_error(ErrorCode::invalid_argument, "read request has {} queries, expected 1 to {}", query_count,
                max_read_query_count);
  }
  const auto request = std::make_shared<OpenRequest>(context_, caller_, get_call_weight(message.size()));
  request->first_query_id = parsed.first_query_id();
  for (const auto& query : parsed.queries())
    request->queries.push_back(capture_error([&] { return from_proto(query); }));
  open_query_count_ += query_count;
  is_throttled_ = true;
  // Each query counts as a call. The first delays this request, and the others delay later ones.
  run_when_permitted(request->call_weight, [this, request] { start_request(request); });
  usage_.rate_limiter.reserve_events(query_count - 1, request->arrival_time);
  advance_stream();
}

void ReadSession::handle_input_end() {
  has_input_ended_ = true;
  advance_stream();
}

void ReadSession::start_request(const std::shared_ptr<OpenRequest>& request) {
  try {
    request->caller = get_current_caller();
    context_.require_call_capacity(*caller_, usage_.active_call_count);
    context_.require_serving();
  } catch (const Error& error) {
    std::ranges::fill(request->queries, Result<ReadQuery>(error));
  }
  for (size_t offset = 0; offset < request->queries.size(); ++offset) start_query(request, offset);
  is_throttled_ = false;
  advance_stream();
}

void ReadSession::start_query(const std::shared_ptr<OpenRequest>& request, size_t offset) {
  if (const auto* error = std::get_if<Error>(&request->queries[offset]))
    return add_answer(*request, offset, *error);
  const auto authorize = [&](const auto& query) {
    return ReadQuery(authorize_query(*request->caller, query));
  };
  Result<ReadQuery> result =
      capture_error([&] { return std::visit(authorize, std::get<ReadQuery>(request->queries[offset])); });
  if (const auto* error = std::get_if<Error>(&result)) return add_answer(*request, offset, *error);

  auto post_answer = [self = share_as<ReadSession>(), request, offset](auto answer) {
    request->context.host.refresh_callers();
    self->get_loop().post_task([self, request, offset, answer = std::move(answer)]() mutable {
      std::visit([&](auto& value) { self->add_answer(*request, offset, std::move(value)); }, answer);
    });
  };
  auto& query = std::get<ReadQuery>(result);
  if (auto* balance_query = std::get_if<BalanceQuery>(&query))
    return post_read(&Replica::read_balance, std::move(*balance_query), std::move(post_answer));
  post_read(&Replica::read_status, std::get<StatusQuery>(std::move(query)), std::move(post_answer));
}

void ReadSession::add_answer(const OpenRequest& request, size_t offset, ReadAnswer answer) {
  if (!is_open()) return;
  try {
    context_.callers.require_current_caller(*request.caller);
    if (auto* status = std::get_if<StatusAnswer>(&answer)) {
      authorize_answer(context_.callers, *request.caller,
                       std::get<StatusQuery>(std::get<ReadQuery>(request.queries[offset])), *status);
    }
  } catch (const Error& error) {
    answer = error;
  }
  if (const auto* error = std::get_if<Error>(&answer))
    context_.metrics.count_request_error(error->get_code());
  if (response_.answers().empty())
    get_loop().defer_task([self = share_as<ReadSession>()] { self->send_answers(); });
  const uint64_t query_id = request.first_query_id + offset;
  auto& encoded = *response_.add_answers() = to_proto(query_id, answer);
  if (!passes_response_check(encoded, answer)) encoded = to_proto(query_id, reject_misencoded_response());
  if (response_.answers_size() == max_read_query_count) send_answers();
}

void ReadSession::send_answers() {
  if (response_.answers().empty()) return;
  open_query_count_ -= response_.answers_size();
  send_proto(std::exchange(response_, {}));
  advance_stream();
}

void ReadSession::advance_stream() {
  if (has_input_ended_ && open_query_count_ == 0) return finish_output();
  if (is_throttled_ || open_query_count_ >= max_open_query_count ||
      get_unsent_bytes() > max_unsent_answer_bytes)
    return pause_input();
  resume_input();
}

}  // namespace lemark
