#include "server/point_reads.h"

namespace lemark {
namespace {

// Each authorize_query throws unless `caller` may ask `query`, and returns the query for the replica.
BalanceQuery authorize_query(const Caller& caller, const BalanceQuery& query) {
  caller.require_account_access(query.account);
  return query;
}

StatusQuery authorize_query(const Caller& caller, StatusQuery query) {
  caller.require_status_access(query);
  // Only the leaf shows whether the caller is party to another member's transfer.
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key != nullptr && !caller.can_read_member(key->member)) query.include_receipt = true;
  return query;
}

// Throws unless `caller` may see `answer`, and removes the receipt if its own `query` has not asked for it.
void authorize_answer(const Caller& caller, const StatusQuery& query, StatusAnswer& answer) {
  caller.require_answer_access(query, answer);
  if (!query.include_receipt) answer.receipt.reset();
}

void handle_get_balance(ServiceContext& context,
                        UnaryCall<v1::GetBalanceRequest, v1::GetBalanceResponse>& call) {
  call.begin_client_request();
  BalanceQuery query = authorize_query(call.get_caller(), from_proto(call.get_request()));
  auto callback =
      call.create_callback<BalanceAnswer>([](const BalanceAnswer& answer) { return to_proto(answer); });
  context.host.post_request(
      [query = std::move(query), callback = std::move(callback)](Replica& replica) mutable {
        replica.read_balance(std::move(query), std::move(callback));
      });
}

void handle_get_status(ServiceContext& context,
                       UnaryCall<v1::GetStatusRequest, v1::GetStatusResponse>& call) {
  call.begin_client_request();
  const StatusQuery query = from_proto(call.get_request());
  const Caller& caller = call.get_caller();
  auto callback = call.create_callback<StatusAnswer>([&caller, query](StatusAnswer& answer) {
    authorize_answer(caller, query, answer);
    return to_proto(answer);
  });
  context.host.post_request(
      [query = authorize_query(caller, query), callback = std::move(callback)](Replica& replica) mutable {
        replica.read_status(std::move(query), std::move(callback));
      });
}

// Collects the answers of one Read call, on the replica thread.
class ReadBatch : public std::enable_shared_from_this<ReadBatch> {
 public:
  ReadBatch(size_t query_count, Callback<std::vector<ReadAnswer>> callback)
      : answers_(query_count), unanswered_count_(query_count), callback_(std::move(callback)) {}

  void start_read(Replica& replica, size_t index, Result<ReadQuery> authorized_query) {
    const auto store_result = [self = shared_from_this(), index](auto result) {
      std::visit([&](auto& value) { self->store_answer(index, std::move(value)); }, result);
    };
    auto* query = std::get_if<ReadQuery>(&authorized_query);
    if (query == nullptr) {
      store_answer(index, std::get<Error>(authorized_query));
    } else if (auto* balance_query = std::get_if<BalanceQuery>(query)) {
      replica.read_balance(std::move(*balance_query), store_result);
    } else {
      replica.read_status(std::get<StatusQuery>(std::move(*query)), store_result);
    }
  }

 private:
  void store_answer(size_t index, ReadAnswer answer) {
    answers_[index] = std::move(answer);
    if (--unanswered_count_ == 0) callback_(std::move(answers_));
  }

  std::vector<ReadAnswer> answers_;
  size_t unanswered_count_;
  Callback<std::vector<ReadAnswer>> callback_;
};

v1::ReadResponse build_read_response(const Caller& caller, const std::vector<ReadQuery>& queries,
                                     std::vector<ReadAnswer>& answers) {
  for (size_t index = 0; index < answers.size(); ++index) {
    try {
      if (auto* answer = std::get_if<StatusAnswer>(&answers[index])) {
        authorize_answer(caller, std::get<StatusQuery>(queries[index]), *answer);
      }
    } catch (const Error& error) {
      answers[index] = error;
    }
  }
  return to_proto(answers);
}

void handle_read(ServiceContext& context, UnaryCall<v1::ReadRequest, v1::ReadResponse>& call) {
  call.begin_client_request();
  const std::vector<ReadQuery> queries = from_proto(call.get_request());
  const Caller& caller = call.get_caller();
  // Each query counts as a call. The admission has booked one, and the others delay later calls.
  caller.usage->rate_limiter.reserve_events(queries.size() - 1, std::chrono::steady_clock::now());
  std::vector<Result<ReadQuery>> authorized_queries;
  authorized_queries.reserve(queries.size());
  const auto authorize = [&](const auto& query) { return ReadQuery(authorize_query(caller, query)); };
  for (const ReadQuery& query : queries) {
    authorized_queries.push_back(capture_error([&] { return std::visit(authorize, query); }));
  }
  auto batch = std::make_shared<ReadBatch>(
      queries.size(),
      call.create_callback<std::vector<ReadAnswer>>([&caller, queries](std::vector<ReadAnswer>& answers) {
        return build_read_response(caller, queries, answers);
      }));
  context.host.post_request([batch, queries = std::move(authorized_queries)](Replica& replica) mutable {
    for (size_t index = 0; index < queries.size(); ++index)
      batch->start_read(replica, index, std::move(queries[index]));
  });
}

}  // namespace

void add_point_read_methods(RpcServer& server, v1::Ledger::AsyncService& service) {
  using Service = v1::Ledger::AsyncService;
  server.add_unary_method(service, &Service::RequestGetBalance, handle_get_balance);
  server.add_unary_method(service, &Service::RequestGetStatus, handle_get_status);
  server.add_unary_method(service, &Service::RequestRead, handle_read);
}

}  // namespace lemark
