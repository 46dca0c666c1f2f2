#pragma once

#include "simulation/cluster.h"
#include "testing/return_workload.h"

namespace lemark::simulation {

// Pays, returns and recalls for all members, with the receipts that replicas give it.
class ReturnClient {
 public:
  explicit ReturnClient(SimulatedCluster& cluster);

  void stop_requests() { is_stopped_ = true; }
  // Requires that the audited ledger keeps the promises of ReturnWorkload. Throws SimulationFailure.
  void check_returns();

 private:
  void send_next_request();
  void record_receipts(const SubmitUpdate& update);

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  ReturnWorkload workload_;
  bool is_stopped_ = false;
};

}  // namespace lemark::simulation
