#include "server/read_session.h"

#include "server/point_reads.h"
#include "server/request_parsing.h"
#include "server/response_check.h"

namespace lemark {
namespace {

constexpr size_t max_read_request_bytes = max_read_query_count * 512;
constexpr size_t max_unsent_answer_bytes = size_t{256} << 10;

bool is_valid_poll(const Result<ReadQuery>& result) {
  const auto* query = std::get_if<ReadQuery>(&result);
  return query != nullptr && std::visit([](const auto& content) { return is_poll(content); }, *query);
}

}  // namespace

// The polls of one message, or its other queries. From its start, it counts as an active call until its last
// answer is encoded.
struct ReadSession::OpenRequest {
  struct Query {
    uint64_t id = 0;
    Result<ReadQuery> content;
  };

  OpenRequest(ServiceContext& service_context, SharedCaller stream_caller, std::vector<Query> request_queries)
      : context(service_context), caller(std::move(stream_caller)), queries(std::move(request_queries)) {
    ++context.active_request_count;
  }
  ~OpenRequest() {
    usage.active_call_count -= call_weight;
    --context.active_request_count;
    context.metrics.record_call(get_elapsed_time(arrival_time));
  }

  ServiceContext& context;
  SharedCaller caller;
  CallerUsage& usage = *caller->usage;
  size_t call_weight = 0;
  const http2::TimePoint arrival_time = http2::Clock::now();
  std::vector<Query> queries;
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
  std::vector<OpenRequest::Query> polls;
  std::vector<OpenRequest::Query> reads;
  uint64_t query_id = parsed.first_query_id();
  for (const auto& encoded : parsed.queries()) {
    Result<ReadQuery> query = capture_error([&] { return from_proto(encoded); });
    (is_valid_poll(query) ? polls : reads).push_back({query_id++, std::move(query)});
  }
  open_query_count_ += query_count;
  const size_t call_weight = get_call_weight(message.size());
  if (!polls.empty()) {
    schedule_request(std::make_shared<OpenRequest>(context_, caller_, std::move(polls)), call_weight,
                     /*has_polls=*/true);
  }
  if (!reads.empty()) {
    schedule_request(std::make_shared<OpenRequest>(context_, caller_, std::move(reads)), call_weight,
                     /*has_polls=*/false);
  }
  advance_stream();
}

// Each query counts as a call. Waiting polls do not pause the input, which may have other reads.
void ReadSession::schedule_request(const std::shared_ptr<OpenRequest>& request, size_t call_weight,
                                   bool has_polls) {
  const auto run_request = [this, request, call_weight, has_polls] {
    if (!has_polls) is_throttled_ = false;
    start_request(request, call_weight);
  };
  if (!has_polls) is_throttled_ = true;
  if (try_run_when_permitted(has_polls ? usage_.poll_limiter : usage_.rate_limiter,
                             call_weight + request->queries.size() - 1, context_.config.replica.read_timeout,
                             run_request))
    return;
  if (!has_polls) is_throttled_ = false;
  const Error error = create_rate_error();
  for (size_t offset = 0; offset < request->queries.size(); ++offset) add_answer(*request, offset, error);
}

void ReadSession::handle_input_end() {
  has_input_ended_ = true;
  advance_stream();
}

void ReadSession::start_request(const std::shared_ptr<OpenRequest>& request, size_t call_weight) {
  usage_.active_call_count += request->call_weight = call_weight;
  try {
    request->caller = get_current_caller();
    context_.require_call_capacity(*caller_, usage_.active_call_count);
    context_.require_serving();
  } catch (const Error& error) {
    for (OpenRequest::Query& query : request->queries) query.content = error;
  }
  for (size_t offset = 0; offset < request->queries.size(); ++offset) start_query(request, offset);
  advance_stream();
}

void ReadSession::start_query(const std::shared_ptr<OpenRequest>& request, size_t offset) {
  if (const auto* error = std::get_if<Error>(&request->queries[offset].content))
    return add_answer(*request, offset, *error);
  const auto authorize = [&](const auto& query) {
    return ReadQuery(authorize_query(*request->caller, query));
  };
  Result<ReadQuery> result = capture_error(
      [&] { return std::visit(authorize, std::get<ReadQuery>(request->queries[offset].content)); });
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
                       std::get<StatusQuery>(std::get<ReadQuery>(request.queries[offset].content)), *status);
    }
  } catch (const Error& error) {
    answer = error;
  }
  if (const auto* error = std::get_if<Error>(&answer))
    context_.metrics.count_request_error(error->get_code());
  if (response_.answers().empty())
    get_loop().defer_task([self = share_as<ReadSession>()] { self->send_answers(); });
  const uint64_t query_id = request.queries[offset].id;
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
