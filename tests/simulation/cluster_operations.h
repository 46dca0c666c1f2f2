#pragma once

// Blocking operations on a simulated cluster. Each advances simulated time, and throws
// SimulationFailure with the status of every replica if it does not finish within progress_timeout.

#include "simulation/cluster.h"
#include "testing/test_batch.h"

namespace lemark::simulation {

constexpr Duration progress_timeout = 30s;

void wait_until(SimulatedCluster& cluster, const std::function<bool()>& condition,
                std::string_view description);
// Waits for a leader among `candidates` that has committed its whole log.
ReplicaId wait_for_leader(SimulatedCluster& cluster, ReplicaSet candidates);
// Waits until `replicas` are healthy, have one leader, and have committed equal logs.
void wait_until_converged(SimulatedCluster& cluster, ReplicaSet replicas);
// The operator confirms the signer states of `replicas`, unless they have a voter to spare.
void vouch_for_bare_majority(SimulatedCluster& cluster, ReplicaSet replicas);

// A batch of `transfer_count` transfers of 1 minor unit from bank01 to bank02, created now, with the
// references "<prefix>-0" and so on.
SharedBatch make_transfer_batch(SimulatedCluster& cluster, std::string_view prefix,
                                size_t transfer_count = 1);
// Retries `batch` on the leader among `replicas` until it gets a final update without an error.
SubmitUpdate commit_batch(SimulatedCluster& cluster, const SharedBatch& batch, ReplicaSet replicas);

// Each sends one request. A replica that stays silent past its read timeout yields Error(unavailable).
Result<BalanceAnswer> query_balance(SimulatedCluster& cluster, ReplicaId replica, const BalanceQuery& query);
Result<StatusAnswer> query_status(SimulatedCluster& cluster, ReplicaId replica, const StatusQuery& query);
Result<WatchAnswer> query_feed(SimulatedCluster& cluster, ReplicaId replica, const WatchQuery& query);

// Waits for convergence, fetches a receipt for every committed entry, and checks all earlier answers
// against that ledger.
void audit_ledger(SimulatedCluster& cluster);

}  // namespace lemark::simulation
