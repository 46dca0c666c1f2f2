#include "tools/operations/stop_check.h"

#include <algorithm>
#include <thread>

namespace lemark {
namespace {

// A follower that needs longer than this to sync a committed entry is not caught up.
constexpr auto max_follower_lag = std::chrono::milliseconds(200);

std::string find_exclusion_reason(const ReplicaReport& report, uint64_t commit_index) {
  if (!report.statistics) return "does not answer";
  const v1::GetReplicaStatusResponse& status = report.statistics->status();
  if (report.statistics->is_draining()) return "is draining";
  if (!status.is_healthy()) return "is not healthy: " + status.health_detail();
  if (status.durable_index() >= commit_index) return "";
  return fmt::format("is {} entries behind", commit_index - status.durable_index());
}

bool is_connected(const ReplicaReport& first, const ReplicaReport& second) {
  const auto reaches_peer = [](const ReplicaReport& report, const ReplicaReport& peer) {
    return std::ranges::count(report.statistics.value().connected_peer_ids(), peer.record.id) > 0;
  };
  return &first == &second || (reaches_peer(first, second) && reaches_peer(second, first));
}

// Counts the voters that the best-connected one could lead.
void count_connected_voters(const std::vector<const ReplicaReport*>& voters, StopCheck& check) {
  const auto count_followers = [&](const ReplicaReport* leader) {
    return std::ranges::count_if(voters,
                                 [&](const ReplicaReport* voter) { return is_connected(*leader, *voter); });
  };
  if (voters.empty()) return;
  const ReplicaReport& leader = *std::ranges::max(voters, {}, count_followers);
  for (const ReplicaReport* voter : voters) {
    if (is_connected(leader, *voter)) {
      ++check.remaining_count;
    } else {
      check.exclusion_reasons.push_back(
          fmt::format("r{} has no connection with r{}", voter->record.id, leader.record.id));
    }
  }
}

}  // namespace

StopCheck evaluate_stop(const std::vector<ReplicaReport>& reports, uint64_t commit_index,
                        ReplicaSet stopping) {
  StopCheck check;
  size_t voter_count = 0;
  std::vector<const ReplicaReport*> ready_voters;
  for (const ReplicaReport& report : reports) {
    if (!report.record.is_voter) continue;
    ++voter_count;
    if (contains_replica(stopping, report.record.id)) continue;
    const std::string reason = find_exclusion_reason(report, commit_index);
    if (reason.empty()) {
      ready_voters.push_back(&report);
    } else {
      check.exclusion_reasons.push_back(fmt::format("r{} {}", report.record.id, reason));
    }
  }
  count_connected_voters(ready_voters, check);
  check.majority_count = voter_count / 2 + 1;
  return check;
}

StopCheck check_stop(const OperatorClient& client, ReplicaSet stopping) {
  const uint64_t commit_index = get_highest_commit_index(client.fetch_reports());
  std::this_thread::sleep_for(max_follower_lag);
  return evaluate_stop(client.fetch_reports(), commit_index, stopping);
}

}  // namespace lemark
