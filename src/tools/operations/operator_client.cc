#include "tools/operations/operator_client.h"

#include <future>

#include "lemark/v1/operator.pb.h"
#include "tools/common/call_replica.h"
#include "tools/common/connect.h"
#include "tools/governance/governance_client.h"

namespace lemark {
namespace {

constexpr auto statistics_timeout = std::chrono::seconds(2);
constexpr auto command_timeout = std::chrono::seconds(10);

Json describe_replica(const ReplicaReport& report, uint64_t highest_commit_index) {
  Json description = {{"id", format_replica_name(report.record.id)},
                      {"site", report.record.site},
                      {"is_voter", report.record.is_voter},
                      {"role", "unreachable"},
                      {"is_healthy", false},
                      {"health_detail", report.failure}};
  if (!report.statistics) return description;
  const v1::GetStatisticsResponse& statistics = *report.statistics;
  const v1::GetReplicaStatusResponse& status = statistics.status();
  description.update({{"role", status.role()},
                      {"is_healthy", status.is_healthy()},
                      {"health_detail", status.health_detail()},
                      {"is_draining", statistics.is_draining()},
                      {"write_problem", statistics.write_problem()},
                      {"term", status.term()},
                      {"commit_index", status.commit_index()},
                      {"lag_entry_count", highest_commit_index - status.commit_index()},
                      {"connected_peer_count", statistics.connected_peer_ids_size()},
                      {"available_disk_bytes", statistics.available_disk_bytes()},
                      {"version", statistics.version()},
                      {"min_peer_protocol_version", statistics.min_peer_protocol_version()},
                      {"max_peer_protocol_version", statistics.max_peer_protocol_version()}});
  return description;
}

}  // namespace

OperatorClient::OperatorClient(const ConnectionOptions& options)
    : client_(connect_client(options, "operator")) {}

std::shared_ptr<const Configuration> OperatorClient::get_configuration() const {
  return client_->get_context().get_configuration();
}

ReplicaId OperatorClient::find_replica(std::string_view name) const {
  const ReplicaId id = parse_replica_name(name);
  if (get_configuration()->find_replica(id) == nullptr) fetch_reports();
  if (get_configuration()->find_replica(id) == nullptr) {
    throw_error(ErrorCode::not_found, "configuration {} has no replica {}", get_configuration()->number,
                name);
  }
  return id;
}

v1::GetStatisticsResponse OperatorClient::fetch_statistics(ReplicaId replica) const {
  return call_replica<v1::GetStatisticsResponse>(*client_, replica, statistics_timeout,
                                                 "Operator/GetStatistics", v1::GetStatisticsRequest());
}

std::vector<ReplicaReport> OperatorClient::fetch_reports() const {
  client_->get_context().reload_configurations();
  const uint64_t known_number = get_configuration()->number;
  std::vector<ReplicaReport> reports = fetch_known_replicas();
  for (const ReplicaReport& report : reports) {
    if (report.statistics &&
        report.statistics->status().configuration_number() > get_configuration()->number) {
      // After a failure, a later report or call fetches the links.
      capture_error([&] { return GovernanceClient(*client_, command_timeout).fetch_page(report.record.id); });
    }
  }
  return get_configuration()->number == known_number ? reports : fetch_known_replicas();
}

std::vector<ReplicaReport> OperatorClient::fetch_known_replicas() const {
  const auto configuration = get_configuration();
  std::vector<std::future<v1::GetStatisticsResponse>> answers;
  for (const ReplicaRecord& record : configuration->replicas) {
    answers.push_back(
        std::async(std::launch::async, [this, id = record.id] { return fetch_statistics(id); }));
  }
  std::vector<ReplicaReport> reports;
  size_t denial_count = 0;
  for (const ReplicaRecord& record : configuration->replicas) {
    auto& answer = answers[reports.size()];
    try {
      reports.push_back({record, answer.get()});
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::permission_denied && 2 * ++denial_count > answers.size()) throw;
      reports.push_back({.record = record, .failure = error.what()});
    }
  }
  return reports;
}

ReplicaId OperatorClient::hand_over_leadership(ReplicaId replica, ReplicaId target) const {
  v1::TransferLeadershipRequest request;
  if (target != no_replica) request.set_target_id(target);
  const auto response = call_replica<v1::TransferLeadershipResponse>(*client_, replica, command_timeout,
                                                                     "Operator/TransferLeadership", request);
  return response.has_leader_id() ? static_cast<ReplicaId>(response.leader_id()) : no_replica;
}

void OperatorClient::set_draining(ReplicaId replica, bool is_draining) const {
  v1::SetDrainingRequest request;
  request.set_is_draining(is_draining);
  call_replica<v1::SetDrainingResponse>(*client_, replica, command_timeout, "Operator/SetDraining", request);
}

bool OperatorClient::confirm_signer_state(ReplicaId replica) const {
  return call_replica<v1::ConfirmSignerStateResponse>(*client_, replica, command_timeout,
                                                      "Operator/ConfirmSignerState",
                                                      v1::ConfirmSignerStateRequest())
      .was_unconfirmed();
}

const ReplicaReport* find_leader(const std::vector<ReplicaReport>& reports) {
  const ReplicaReport* leader = nullptr;
  for (const ReplicaReport& report : reports) {
    if (!report.statistics || report.statistics->status().role() != "leader") continue;
    if (leader == nullptr || report.statistics->status().term() > leader->statistics->status().term()) {
      leader = &report;
    }
  }
  return leader;
}

uint64_t get_highest_commit_index(const std::vector<ReplicaReport>& reports) {
  uint64_t commit_index = 0;
  for (const ReplicaReport& report : reports) {
    if (report.statistics) commit_index = std::max(commit_index, report.statistics->status().commit_index());
  }
  return commit_index;
}

Json describe_replicas(const std::vector<ReplicaReport>& reports) {
  Json descriptions = Json::array();
  const uint64_t highest_commit_index = get_highest_commit_index(reports);
  for (const ReplicaReport& report : reports)
    descriptions.push_back(describe_replica(report, highest_commit_index));
  return descriptions;
}

}  // namespace lemark
