#include "server/member_reads.h"

#include "receipt/recovery.h"
#include "rpc/member_conversions.h"
#include "server/follow_session.h"

namespace lemark {
namespace {

constexpr size_t max_check_request_bytes = size_t{128} << 10;
constexpr size_t max_search_request_bytes = max_searched_payment_count * 64;
// Several times what the replica thread needs to copy and check one payment.
constexpr Duration listed_payment_interval = std::chrono::microseconds(10);

// A plain index does not show whether it was read before or after a recovery.
std::optional<Error> find_unchecked_cursor_error(const Replica& replica, LogIndex cursor) {
  for (const Recovery& recovery : list_recoveries(*replica.get_configurations())) {
    if (cursor <= recovery.certified_index) continue;
    return Error(
        ErrorCode::invalid_argument,
        fmt::format("cursor {0} may predate a disaster recovery, which revoked entries {1} to {0}. "
                    "Upgrade to a client that sets is_cursor_checked. If the cursor does predate it, "
                    "reverse what was read from them, and resume from cursor {2}",
                    cursor, recovery.certified_index + 1, recovery.certified_index));
  }
  return std::nullopt;
}

void require_known_member(const std::string& member, const Configuration& configuration) {
  if (member != all_members && configuration.find_member(member) == nullptr)
    throw_error(ErrorCode::not_found, "{} is not a member", member);
}

void handle_watch(ServiceContext& context, UnaryCall<v1::WatchRequest, v1::WatchResponse>& call) {
  call.begin_client_request();
  WatchQuery query = from_proto(call.get_request());
  call.get_caller().require_account_access(query.member);
  query.caller_name = call.get_caller().name;
  const auto require_member = std::bind_front(require_known_member, query.member);
  const LogIndex min_commit_index = query.min_commit_index;
  const auto callback = call.create_read_callback<WatchAnswer>(
      [](const WatchAnswer& answer) { return to_proto(answer); }, ResponseThread::worker);
  auto read_feed = [query = std::move(query), callback,
                    is_checked = call.get_request().is_cursor_checked()](Replica& replica) mutable {
    if (query.cursor && !is_checked) {
      if (const auto error = find_unchecked_cursor_error(replica, *query.cursor)) return callback(*error);
    }
    replica.read_feed(std::move(query), callback);
  };
  post_checked_request(context.host, min_commit_index, require_member, std::move(read_feed), callback);
}

void handle_get_signed_transfer(
    ServiceContext& /*context*/,
    UnaryCall<v1::GetSignedTransferRequest, v1::GetSignedTransferResponse>& call) {
  call.begin_client_request();
  SignedTransferQuery query = from_proto(call.get_request());
  const Caller& caller = call.get_caller();
  query.caller_name = caller.name;
  const StatusQuery status_query{.key = EntryId{.index = query.index}, .include_receipt = true};
  caller.require_status_access(status_query);
  auto callback = call.create_read_callback<SignedTransferAnswer>(
      [&caller, status_query](const SignedTransferAnswer& answer) {
        caller.require_answer_access(status_query, {.receipt = answer.receipt});
        return to_proto(answer);
      });
  call.post_request([query, callback = std::move(callback)](Replica& replica) mutable {
    replica.read_signed_transfer(query, std::move(callback));
  });
}

void handle_find_payments(ServiceContext& context,
                          UnaryCall<v1::FindPaymentsRequest, v1::FindPaymentsResponse>& call) {
  call.begin_client_request();
  PaymentQuery query = from_proto(call.get_request());
  call.get_caller().require_account_access(query.member);
  query.caller_name = call.get_caller().name;
  const auto require_member = std::bind_front(require_known_member, query.member);
  const LogIndex min_commit_index = query.min_commit_index;
  const auto callback = call.create_read_callback<PaymentAnswer>(
      [](const PaymentAnswer& answer) { return to_proto(answer); }, ResponseThread::worker);
  auto find_payments = [query = std::move(query), callback](Replica& replica) mutable {
    replica.find_payments(std::move(query), callback);
  };
  post_checked_request(context.host, min_commit_index, require_member, std::move(find_payments), callback);
}

void handle_list_open_payments(ServiceContext& context,
                               UnaryCall<v1::ListOpenPaymentsRequest, v1::ListOpenPaymentsResponse>& call) {
  call.begin_client_request();
  const OpenPaymentsQuery query = from_proto(call.get_request());
  call.get_caller().require_account_access(query.member);
  const auto callback = call.create_read_callback<OpenPaymentsAnswer>(
      [](const OpenPaymentsAnswer& answer) { return to_proto(answer); }, ResponseThread::worker);
  auto list_payments = [&context, query, callback, party = call.get_caller().usage.get()](Replica& replica) {
    const size_t count = std::min<size_t>(query.max_count, replica.count_open_payments(query.member));
    context.listing_pacer.add_request<OpenPaymentsAnswer>(
        party, listed_payment_interval * (count + 1), callback,
        [&context, query](Callback<OpenPaymentsAnswer> answer) {
          context.host.get_replica().list_open_payments(query, std::move(answer));
        });
  };
  post_checked_request(context.host, query.min_commit_index,
                       std::bind_front(require_known_member, query.member), std::move(list_payments),
                       callback);
}

void handle_check_references(ServiceContext& /*context*/,
                             UnaryCall<v1::CheckReferencesRequest, v1::CheckReferencesResponse>& call) {
  call.begin_client_request();
  call.get_caller().require_active_member();
  auto callback = call.create_read_callback<ReferenceAnswer>(
      [](const ReferenceAnswer& answer) { return to_proto(answer); });
  call.post_request([member = call.get_caller().name, query = from_proto(call.get_request()),
                     callback = std::move(callback)](Replica& replica) mutable {
    replica.check_references(std::move(member), std::move(query), std::move(callback));
  });
}

}  // namespace

void add_member_read_methods(RpcServer& server) {
  server.add_unary_method("/lemark.v1.Ledger/Watch", handle_watch);
  server.add_method("/lemark.v1.Ledger/Follow", [](RpcServer::Thread& thread, SharedCaller caller) {
    return std::make_shared<FollowSession>(thread.loop, std::move(caller));
  });
  server.add_unary_method("/lemark.v1.Ledger/GetSignedTransfer", handle_get_signed_transfer);
  server.add_unary_method("/lemark.v1.Ledger/FindPayments", handle_find_payments, max_search_request_bytes);
  server.add_unary_method("/lemark.v1.Ledger/ListOpenPayments", handle_list_open_payments);
  server.add_unary_method("/lemark.v1.Ledger/CheckReferences", handle_check_references,
                          max_check_request_bytes);
}

}  // namespace lemark
