#pragma once

#include "simulation/cluster.h"
#include "testing/key_workload.h"

namespace lemark::simulation {

// One member's client that adds and revokes keys, and pays with them. It also sends old batches again, as the
// thief of a revoked key would, and lists the keys.
class KeyClient {
 public:
  KeyClient(SimulatedCluster& cluster, size_t member_index);

  void stop_requests() { is_stopped_ = true; }
  // Requires that the audited ledger keeps the promises of KeyWorkload, and that each list agrees with it.
  // Throws SimulationFailure.
  void check_keys();

 private:
  void send_next_request();
  void list_keys();

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  std::string member_;
  KeyWorkload workload_;
  std::vector<SharedBatch> batches_;
  std::multimap<LogIndex, std::vector<ListedKey>> lists_;  // By commit index.
  bool is_stopped_ = false;
};

}  // namespace lemark::simulation
