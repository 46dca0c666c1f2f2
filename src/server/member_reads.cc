#include "server/member_reads.h"

#include "rpc/member_conversions.h"

namespace lemark {
namespace {

void handle_watch(ServiceContext& context, UnaryCall<v1::WatchRequest, v1::WatchResponse>& call) {
  call.begin_client_request();
  WatchQuery query = from_proto(call.get_request());
  call.get_caller().require_account_access(query.member);
  if (context.host.get_configuration()->find_member(query.member) == nullptr) {
    throw_error(ErrorCode::not_found, "{} is not a member", query.member);
  }
  auto callback = call.create_callback<WatchAnswer>(
      [](const WatchAnswer& answer) { return to_proto(answer); }, ResponseThread::worker);
  call.post_request([query = std::move(query), callback = std::move(callback)](Replica& replica) mutable {
    replica.read_feed(std::move(query), std::move(callback));
  });
}

void handle_get_signed_transfer(
    ServiceContext& /*context*/,
    UnaryCall<v1::GetSignedTransferRequest, v1::GetSignedTransferResponse>& call) {
  call.begin_client_request();
  const SignedTransferQuery query = from_proto(call.get_request());
  const Caller& caller = call.get_caller();
  const StatusQuery status_query{.key = EntryId{.index = query.index}, .include_receipt = true};
  caller.require_status_access(status_query);
  auto callback =
      call.create_callback<SignedTransferAnswer>([&caller, status_query](const SignedTransferAnswer& answer) {
        caller.require_answer_access(status_query, {.receipt = answer.receipt});
        return to_proto(answer);
      });
  call.post_request([query, callback = std::move(callback)](Replica& replica) mutable {
    replica.read_signed_transfer(query, std::move(callback));
  });
}

}  // namespace

void add_member_read_methods(RpcServer& server) {
  server.add_unary_method("/lemark.v1.Ledger/Watch", handle_watch);
  server.add_unary_method("/lemark.v1.Ledger/GetSignedTransfer", handle_get_signed_transfer);
}

}  // namespace lemark
