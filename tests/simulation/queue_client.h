#pragma once

#include <deque>

#include "simulation/cluster.h"
#include "testing/test_batch.h"

namespace lemark::simulation {

// One member's client that queues payments beyond its funds, cancels and amends them, and reads their states.
// It repeats each request until it has a final answer, and some even afterwards.
class QueueClient {
 public:
  QueueClient(SimulatedCluster& cluster, size_t member_index);

  // Afterwards the client only cancels its open payments, and waits for their final leaves.
  void stop_new_payments() { is_stopped_ = true; }
  bool is_finished() const;
  // Requires that each opened payment has exactly one final leaf in the audited ledger, that each list and
  // signed transfer agrees with that ledger, and that the member has kept its caps. Throws SimulationFailure.
  void check_payments() const;

 private:
  struct Payment {
    TestTransfer transfer;
    Digest transfer_digest{};
    bool is_open = false;  // It has had an opening event.
    bool is_final = false;
  };

  void send_next_request();
  void create_payment();
  void submit_payment(Payment& payment);
  void submit_command(const Payment& payment);
  void read_payment(Payment& payment);
  void read_signed_transfer(const Payment& payment, LogIndex index);
  void list_payments();
  ReplicaId draw_replica() { return random_.draw_replica(cluster_.get_replicas()); }
  void check_caps() const;

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  size_t member_index_;
  std::string member_;
  std::deque<Payment> payments_;
  std::vector<OpenPaymentsAnswer> lists_;
  size_t command_count_ = 0;
  bool is_stopped_ = false;
};

// Stops the new payments of `clients`, and waits until each of their payments has a final answer.
void finish_workload(SimulatedCluster& cluster, std::deque<QueueClient>& clients);

}  // namespace lemark::simulation
