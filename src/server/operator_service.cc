#include <spdlog/spdlog.h>

#include "lemark/v1/operator.pb.h"
#include "server/services.h"
#include "transport/hello.h"

namespace lemark {
namespace {

void handle_transfer_leadership(
    ServiceContext& context, UnaryCall<v1::TransferLeadershipRequest, v1::TransferLeadershipResponse>& call) {
  call.get_caller().require_role(CallerRole::operator_role);
  ReplicaId target = no_replica;
  const bool has_target = call.get_request().has_target_id();
  const uint32_t target_id = call.get_request().target_id();
  if (has_target) target = static_cast<ReplicaId>(std::min<uint32_t>(target_id, no_replica));
  const auto require_voter = [has_target, target, target_id](const Configuration& configuration) {
    if (has_target && !contains_replica(configuration.get_voters(), target))
      throw_error(ErrorCode::invalid_argument, "target r{} is not a voter", target_id);
  };
  spdlog::info("{} requested a leadership transfer", call.get_caller().name);
  auto callback = call.create_callback<ReplicaId>([](ReplicaId leader) {
    v1::TransferLeadershipResponse response;
    if (leader != no_replica) response.set_leader_id(leader);
    return response;
  });
  post_checked_request(
      context.host, 0, require_voter,
      [target, callback](Replica& replica) { replica.hand_over_leadership(target, callback); }, callback);
}

void handle_set_draining(ServiceContext& context,
                         UnaryCall<v1::SetDrainingRequest, v1::SetDrainingResponse>& call) {
  call.get_caller().require_role(CallerRole::operator_role);
  context.is_draining = call.get_request().is_draining();
  spdlog::info("{} set draining to {}", call.get_caller().name, call.get_request().is_draining());
  call.send_response({});
}

void handle_confirm_signer_state(
    ServiceContext& /*context*/,
    UnaryCall<v1::ConfirmSignerStateRequest, v1::ConfirmSignerStateResponse>& call) {
  call.get_caller().require_role(CallerRole::operator_role);
  spdlog::warn("{} states that no disk of this replica was restored", call.get_caller().name);
  auto callback = call.create_callback<bool>([](bool was_unconfirmed) {
    v1::ConfirmSignerStateResponse response;
    response.set_was_unconfirmed(was_unconfirmed);
    return response;
  });
  call.post_request(
      [callback = std::move(callback)](Replica& replica) { replica.vouch_for_signer(callback); });
}

struct ReplicaCondition {
  ReplicaStatus status;
  std::string write_problem;
};

v1::GetStatisticsResponse build_statistics(const ServiceContext& context, const ReplicaCondition& condition) {
  v1::GetStatisticsResponse response;
  *response.mutable_status() = to_proto(condition.status);
  response.set_write_problem(condition.write_problem);
  response.set_submitted_batch_count(context.metrics.get_submitted_batch_count());
  response.set_version(LEMARK_VERSION);
  response.set_min_peer_protocol_version(min_peer_protocol_version);
  response.set_max_peer_protocol_version(max_peer_protocol_version);
  response.set_is_draining(context.is_draining);
  response.set_active_request_count(context.active_request_count);
  const ReplicaSet connected_peers = context.host.get_transport().get_connected_peers();
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (contains_replica(connected_peers, peer)) response.add_connected_peer_ids(peer);
  }
  response.set_receipted_transfer_count(context.metrics.get_receipted_transfer_count());
  for (const auto& bucket : context.metrics.get_submit_latency()) {
    auto& message = *response.add_submit_latency();
    message.set_upper_bound_seconds(bucket.upper_bound);
    message.set_cumulative_count(bucket.cumulative_count);
  }
  response.set_available_disk_bytes(
      get_posix_file_system().get_available_bytes(context.config.replica.data_directory));
  return response;
}

void handle_get_statistics(ServiceContext& context,
                           UnaryCall<v1::GetStatisticsRequest, v1::GetStatisticsResponse>& call) {
  call.get_caller().require_role(CallerRole::operator_role);
  auto callback = call.create_callback<ReplicaCondition>(
      [&context](const ReplicaCondition& condition) { return build_statistics(context, condition); });
  call.post_request([callback = std::move(callback)](Replica& replica) {
    callback(ReplicaCondition{replica.get_status(), replica.get_write_problem()});
  });
}

}  // namespace

void add_operator_service(RpcServer& server) {
  server.add_unary_method("/lemark.v1.Operator/TransferLeadership", handle_transfer_leadership);
  server.add_unary_method("/lemark.v1.Operator/SetDraining", handle_set_draining);
  server.add_unary_method("/lemark.v1.Operator/ConfirmSignerState", handle_confirm_signer_state);
  server.add_unary_method("/lemark.v1.Operator/GetStatistics", handle_get_statistics);
}

}  // namespace lemark
