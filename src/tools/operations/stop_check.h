#pragma once

#include "tools/operations/operator_client.h"

namespace lemark {

// Whether the ledger keeps committing without some replicas.
struct StopCheck {
  // The other voters that are healthy, caught up, not draining, and connected with one of them.
  size_t remaining_count = 0;
  size_t majority_count = 0;
  std::vector<std::string> exclusion_reasons;  // Why each further voter does not count.

  bool is_safe() const { return remaining_count >= majority_count; }
};

// A voter is caught up if its disk holds `commit_index`, which was sampled a moment before `reports`.
StopCheck evaluate_stop(const std::vector<ReplicaReport>& reports, uint64_t commit_index,
                        ReplicaSet stopping);
StopCheck check_stop(const OperatorClient& client, ReplicaSet stopping);

}  // namespace lemark
