#include "rpc/fork_conversions.h"
#include "server/member_reads.h"
#include "server/point_reads.h"
#include "server/proposal_call.h"
#include "server/services.h"
#include "server/submit_session.h"

namespace lemark {
namespace {

void handle_get_consistency_proof(
    ServiceContext& /*context*/,
    UnaryCall<v1::GetConsistencyProofRequest, v1::GetConsistencyProofResponse>& call) {
  call.begin_client_request();
  ConsistencyQuery query = from_proto(call.get_request());
  query.caller_name = call.get_caller().name;
  auto callback = call.create_callback<ConsistencyAnswer>(
      [](const ConsistencyAnswer& answer) { return to_proto(answer); });
  call.post_request([query, callback = std::move(callback)](Replica& replica) mutable {
    replica.read_consistency(query, std::move(callback));
  });
}

void handle_exchange_fork_report(ServiceContext& /*context*/,
                                 UnaryCall<v1::ForkReport, v1::ForkReport>& call) {
  auto callback = call.create_callback<ForkReport>([](const ForkReport& report) { return to_proto(report); });
  call.post_request([party = call.get_caller().name, report = from_proto(call.get_request()),
                     callback = std::move(callback)](Replica& replica) {
    callback(replica.exchange_fork_report(party, report));
  });
}

void handle_get_replica_status(ServiceContext& context,
                               UnaryCall<v1::GetReplicaStatusRequest, v1::GetReplicaStatusResponse>& call) {
  auto callback =
      call.create_callback<ReplicaStatus>([](const ReplicaStatus& status) { return to_proto(status); });
  call.post_request([&context, callback = std::move(callback)](Replica& replica) {
    ReplicaStatus status = replica.get_status();
    status.queue_delay = context.admission_controller.get_queue_delay(to_monotonic_time(http2::Clock::now()));
    context.record_status(status);
    callback(std::move(status));
  });
}

void handle_get_history(ServiceContext& /*context*/,
                        UnaryCall<v1::GetHistoryRequest, v1::GetHistoryResponse>& call) {
  call.begin_client_request();
  using SharedHistory = std::shared_ptr<const ConfigurationHistory>;
  auto callback = call.create_callback<SharedHistory>(
      [first_number = call.get_request().first_number()](const SharedHistory& history) {
        return to_proto(history->get_page(first_number));
      },
      ResponseThread::worker);
  call.post_request(
      [callback = std::move(callback)](Replica& replica) { callback(replica.get_configurations()); });
}

}  // namespace

void add_ledger_service(RpcServer& server) {
  server.add_method("/lemark.v1.Ledger/Submit", [](RpcServer::Thread& thread, SharedCaller caller) {
    return std::make_shared<SubmitSession>(thread.loop, thread.submit_queue, thread.denial_check,
                                           std::move(caller));
  });
  add_point_read_methods(server);
  add_member_read_methods(server);
  server.add_unary_method("/lemark.v1.Ledger/GetConsistencyProof", handle_get_consistency_proof);
  server.add_unary_method("/lemark.v1.Ledger/ExchangeForkReport", handle_exchange_fork_report);
  server.add_unary_method("/lemark.v1.Ledger/GetReplicaStatus", handle_get_replica_status);
  server.add_unary_method("/lemark.v1.Ledger/GetHistory", handle_get_history);
  add_proposal_method(server);
}

}  // namespace lemark
