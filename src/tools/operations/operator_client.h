#pragma once

#include "client/client.h"
#include "lemark/v1/operator.pb.h"
#include "presentation/formats.h"
#include "tools/common/options.h"

namespace lemark {

struct ReplicaReport {
  ReplicaRecord record;
  // Empty if the replica did not answer; `failure` then says why.
  std::optional<v1::GetStatisticsResponse> statistics;
  std::string failure;
};

// Calls the Operator service of a ledger's replicas. Methods throw Error.
class OperatorClient {
 public:
  explicit OperatorClient(const ConnectionOptions& options);

  std::shared_ptr<const Configuration> get_configuration() const;
  // Throws Error(not_found) unless the configuration has the replica `name`.
  ReplicaId find_replica(std::string_view name) const;

  v1::GetStatisticsResponse fetch_statistics(ReplicaId replica) const;
  // Asks every replica at once. Throws only if the caller is not an operator.
  std::vector<ReplicaReport> fetch_reports() const;
  // Returns the leader that `replica` knows afterwards.
  ReplicaId hand_over_leadership(ReplicaId replica, ReplicaId target) const;
  void set_draining(ReplicaId replica, bool is_draining) const;
  // Returns whether the replica's signer state was unconfirmed.
  bool confirm_signer_state(ReplicaId replica) const;

 private:
  std::vector<ReplicaReport> fetch_known_replicas() const;

  std::unique_ptr<Client> client_;
};

// The replica that leads in the highest term, or nullptr.
const ReplicaReport* find_leader(const std::vector<ReplicaReport>& reports);
uint64_t get_highest_commit_index(const std::vector<ReplicaReport>& reports);
// One object per replica, as `lemark replica list --json` prints them.
Json describe_replicas(const std::vector<ReplicaReport>& reports);

}  // namespace lemark
