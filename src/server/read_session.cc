#include "server/read_session.h"

#include "rpc/conversions.h"
#include "server/point_reads.h"

namespace lemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

// How long an answer waits for the others of its request.
constexpr Duration max_answer_delay = std::chrono::milliseconds(4);

}  // namespace

// It counts as an active call until its last answer is written.
class OpenReadRequest : public std::enable_shared_from_this<OpenReadRequest> {
 public:
  // Runs on an RPC thread. A query that is not admitted gets its Error as the answer.
  OpenReadRequest(std::shared_ptr<ReadSession> session, const v1::ReadRequest& message)
      : session_(std::move(session)),
        first_query_id_(message.first_query_id()),
        call_weight_(get_call_weight(message.ByteSizeLong())),
        unanswered_count_(message.queries_size()) {
    ServiceContext& context = session_->context_;
    ++context.active_request_count;
    const size_t call_count = session_->usage_->active_call_count += call_weight_;
    try {
      // Governance may have rotated the key or suspended the member since the stream opened.
      caller_ = context.callers.get_caller(session_->caller_key_);
      context.require_call_capacity(*caller_, call_count);
      context.require_serving();
    } catch (const Error& error) {
      queries_.assign(unanswered_count_, error);
      return;
    }
    for (const auto& query : message.queries())
      queries_.push_back(capture_error([&] { return from_proto(query); }));
  }
  ~OpenReadRequest() {
    session_->usage_->active_call_count -= call_weight_;
    --session_->context_.active_request_count;
    session_->context_.metrics.record_call(
        std::chrono::duration_cast<Duration>(SteadyClock::now() - arrival_time_));
  }

  // Runs on the replica thread.
  void start_queries(Replica& replica) {
    for (size_t offset = 0; offset < queries_.size(); ++offset) {
      const auto store_result = [self = shared_from_this(), offset](auto result) {
        std::visit([&](auto& value) { self->store_answer(offset, std::move(value)); }, result);
      };
      Result<ReadQuery> query = authorize_query_at(offset);
      if (const auto* error = std::get_if<Error>(&query)) {
        store_answer(offset, *error);
      } else if (auto* balance_query = std::get_if<BalanceQuery>(&std::get<ReadQuery>(query))) {
        replica.read_balance(std::move(*balance_query), store_result);
      } else {
        replica.read_status(std::get<StatusQuery>(std::get<ReadQuery>(std::move(query))), store_result);
      }
    }
  }

  // Runs on a worker thread.
  void encode_answer(size_t offset, ReadAnswer answer, v1::ReadResponse::Answer& output) const {
    try {
      if (auto* status = std::get_if<StatusAnswer>(&answer)) {
        authorize_answer(*caller_, std::get<StatusQuery>(std::get<ReadQuery>(queries_[offset])), *status);
      }
    } catch (const Error& error) {
      answer = error;
    }
    if (const auto* error = std::get_if<Error>(&answer)) {
      session_->context_.metrics.count_request_error(error->get_code());
    }
    output = to_proto(first_query_id_ + offset, answer);
  }

 private:
  Result<ReadQuery> authorize_query_at(size_t offset) const {
    if (const auto* error = std::get_if<Error>(&queries_[offset])) return *error;
    const auto authorize = [&](const auto& query) { return ReadQuery(authorize_query(*caller_, query)); };
    return capture_error([&] { return std::visit(authorize, std::get<ReadQuery>(queries_[offset])); });
  }

  void store_answer(size_t offset, ReadAnswer answer) {
    held_answers_.push_back({shared_from_this(), offset, std::move(answer)});
    if (--unanswered_count_ == 0) return release_answers();
    if (held_answers_.size() > 1) return;
    session_->context_.host.schedule_callback(max_answer_delay, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->release_answers();
    });
  }

  void release_answers() {
    std::vector<QueuedAnswer> answers = std::exchange(held_answers_, {});
    if (!answers.empty()) session_->queue_outputs(answers);
  }

  const std::shared_ptr<ReadSession> session_;
  const SteadyClock::time_point arrival_time_ = SteadyClock::now();
  const uint64_t first_query_id_;
  const size_t call_weight_;
  SharedCaller caller_;
  std::vector<Result<ReadQuery>> queries_;
  // Only the replica thread uses these.
  size_t unanswered_count_;
  std::vector<QueuedAnswer> held_answers_;
};

ReadSession::~ReadSession() {
  if (usage_) --usage_->active_call_count;
}

void ReadSession::admit_caller(const Caller& caller) {
  usage_ = caller.usage;
  context_.require_call_capacity(caller, ++usage_->active_call_count);
}

void ReadSession::handle_message(v1::ReadRequest& message) {
  const size_t query_count = message.queries_size();
  if (query_count == 0 || query_count > max_read_query_count) {
    context_.metrics.count_request_error(ErrorCode::invalid_argument);
    return finish_read(grpc::Status(
        grpc::INVALID_ARGUMENT,
        fmt::format("read request has {} queries, expected 1 to {}", query_count, max_read_query_count)));
  }
  // Each query counts as a call. The first delays this request, and the others delay later ones.
  const auto now = SteadyClock::now();
  const Duration delay = usage_->rate_limiter.reserve_events(get_call_weight(message.ByteSizeLong()), now);
  usage_->rate_limiter.reserve_events(query_count - 1, now);
  if (delay == Duration::zero()) return start_request(message);
  context_.metrics.count_event("call_throttled");
  schedule_on_queue(queue_, delay, [self = shared_from_this(), &message] { self->start_request(message); });
}

void ReadSession::start_request(const v1::ReadRequest& message) {
  {
    const std::scoped_lock lock(mutex_);
    open_request_count_ += message.queries_size();
  }
  context_.host.post_request([request = std::make_shared<OpenReadRequest>(shared_from_this(), message)](
                                 Replica& replica) { request->start_queries(replica); });
  finish_read();
}

void ReadSession::write_outputs() {
  std::vector<QueuedAnswer> answers;
  for (const std::scoped_lock lock(mutex_); !outputs_.empty() && answers.size() < max_read_query_count;
       outputs_.pop_front()) {
    answers.push_back(std::move(outputs_.front()));
  }
  v1::ReadResponse message;
  for (QueuedAnswer& answer : answers) {
    answer.request->encode_answer(answer.offset, std::move(answer.value), *message.add_answers());
  }
  write_message(message, [self = shared_from_this(), answers = std::move(answers)](bool is_ok) {
    self->finish_write(answers.size(), is_ok);
    self->advance_stream();
  });
}

}  // namespace lemark
