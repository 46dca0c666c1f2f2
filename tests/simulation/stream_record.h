#pragma once

#include <deque>

#include "simulation/cluster.h"

namespace lemark::simulation {

// One submission of a batch with one transfer, and its answer.
struct StreamCall {
  SharedBatch batch;
  size_t stream_index = 0;
  bool has_final_update = false;
  bool is_refused = false;        // It got an error while its stream was open.
  std::optional<bool> is_replay;  // Set by a receipt.
  // For a batch that was abandoned unanswered: the replicas that it may have been sent to.
  std::optional<ReplicaSet> possible_leaders;
  Timestamp abandonment_time = 0;  // With possible_leaders.
};

// Checks `calls`, which are in the order of sending, against the audited ledger of `cluster`: the order of
// each stream, is_replay (K5) and the leader of each abandoned batch (C32). Throws SimulationFailure.
void check_stream_record(SimulatedCluster& cluster, const std::deque<StreamCall>& calls);
// Checks the time limit on abandoned batches (C32). It requires the default timeouts, correct clocks, and
// that no replica has paused.
void check_abandonment_limit(SimulatedCluster& cluster, const std::deque<StreamCall>& calls);

}  // namespace lemark::simulation
