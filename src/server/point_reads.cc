#include "server/point_reads.h"

#include "common/text.h"
#include "server/read_session.h"

namespace lemark {

BalanceQuery authorize_query(const Caller& caller, const BalanceQuery& query) {
  caller.require_account_access(query.account);
  return query;
}

StatusQuery authorize_query(const Caller& caller, StatusQuery query) {
  caller.require_status_access(query);
  query.caller_name = caller.name;
  // Only the leaf shows whether the caller is party to another member's transfer.
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key != nullptr && !caller.can_read_member(key->member)) {
    query.include_receipt = true;
    query.allow_stale_absence = false;  // The caller gets an absence as the final permission_denied.
  }
  // A replica that lags may not know the member yet.
  if (caller.role == CallerRole::auditor) query.allow_stale_absence = false;
  return query;
}

void authorize_answer(const CallerRegistry& callers, const Caller& caller, const StatusQuery& query,
                      StatusAnswer& answer) {
  caller.require_answer_access(query, answer);
  // A name that is no member's has no transfers, which must not pass for `unknown` or `expired`.
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key != nullptr && caller.role == CallerRole::auditor && !answer.receipt &&
      !callers.has_member(key->member))
    throw_error(ErrorCode::not_found, "{} is not a member", quote_text(key->member));
  if (!query.include_receipt) answer.receipt.reset();
}

namespace {

void handle_get_balance(ServiceContext& /*context*/,
                        UnaryCall<v1::GetBalanceRequest, v1::GetBalanceResponse>& call) {
  call.begin_client_request();
  BalanceQuery query = authorize_query(call.get_caller(), from_proto(call.get_request()));
  auto callback =
      call.create_read_callback<BalanceAnswer>([](const BalanceAnswer& answer) { return to_proto(answer); });
  call.post_read(&Replica::read_balance, std::move(query), std::move(callback));
}

void handle_get_status(ServiceContext& context,
                       UnaryCall<v1::GetStatusRequest, v1::GetStatusResponse>& call) {
  call.begin_client_request();
  const StatusQuery query = from_proto(call.get_request());
  const Caller& caller = call.get_caller();
  auto callback = call.create_read_callback<StatusAnswer>([&context, &caller, query](StatusAnswer& answer) {
    authorize_answer(context.callers, caller, query, answer);
    return to_proto(answer);
  });
  call.post_read(&Replica::read_status, authorize_query(caller, query), std::move(callback));
}

}  // namespace

void add_point_read_methods(RpcServer& server) {
  server.add_unary_method("/lemark.v1.Ledger/GetBalance", handle_get_balance);
  server.add_unary_method("/lemark.v1.Ledger/GetStatus", handle_get_status);
  server.add_method("/lemark.v1.Ledger/Read", [](RpcServer::Thread& thread, SharedCaller caller) {
    return std::make_shared<ReadSession>(thread.loop, std::move(caller));
  });
}

}  // namespace lemark
