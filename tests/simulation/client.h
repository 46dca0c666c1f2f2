#pragma once

#include <deque>

#include "simulation/cluster.h"
#include "testing/test_batch.h"

namespace lemark::simulation {

struct WorkloadOptions {
  Duration max_request_interval = 50ms;
  uint64_t max_batch_transfer_count = 4;
  uint64_t max_payload_bytes = 64;
  uint64_t read_percent = 40;
};

// One member's client. It submits transfers, retries them in new batches on any replica until each has a
// final answer, and reads balances and statuses. The cluster's PromiseChecker sees every answer.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedCluster& cluster, size_t member_index, WorkloadOptions options);

  // Afterwards the client only retries its unresolved transfers.
  void stop_new_requests() { is_stopped_ = true; }
  size_t get_unresolved_count() const { return unresolved_.size(); }

 private:
  // A transfer's position in transfers_.
  using TransferNumber = size_t;

  void send_next_request();
  TransferNumber create_transfer();
  std::vector<TransferNumber> select_retries();
  void submit_transfers(const std::vector<TransferNumber>& numbers);
  void handle_update(const std::vector<TransferNumber>& numbers, const SubmitUpdate& update);
  void send_read();
  void read_feed(ReplicaId replica);
  StatusQuery draw_status_query();

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  std::string member_;
  WorkloadOptions options_;
  std::vector<TestTransfer> transfers_;
  std::map<TransferNumber, Duration> unresolved_;  // With the earliest time of the next retry.
  std::vector<EntryId> pending_ids_;
  LogIndex feed_cursor_ = 0;
  ReplicaId leader_hint_ = no_replica;
  bool is_stopped_ = false;
};

// Stops the new requests of `clients`, and waits until each of their transfers has a final answer.
void finish_workload(SimulatedCluster& cluster, std::deque<SimulatedClient>& clients);

}  // namespace lemark::simulation
