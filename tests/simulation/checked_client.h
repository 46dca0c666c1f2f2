#pragma once

#include <deque>

#include "simulation/cluster.h"
#include "testing/test_batch.h"

namespace lemark::simulation {

// One member's client that pays UUIDs in batches of version 4, or as the libraries of release 1.2.0 do: two
// replicas confirm each reference before a batch of version 3 is signed. It retries with any created_at, also
// after a receipt. Some of its batches arrive up to two windows late and without their unsigned checks, as
// through a bad origin.
class CheckedClient {
 public:
  CheckedClient(SimulatedCluster& cluster, size_t member_index);

  // Afterwards the client only retries the payments without a receipt, and delays no batch.
  void stop_new_payments() { is_stopped_ = true; }
  // Whether every payment has a receipt, and no batch is withheld.
  bool is_finished() const;
  // Requires that each payment has executed exactly once in the audited ledger. Throws SimulationFailure.
  void check_payments() const;

 private:
  struct Payment {
    TestTransfer transfer;  // With the created_at of the latest attempt.
    // Its first attempt is unchecked, as from a client of an earlier release. Until that has a final answer,
    // only the identical transfer is a safe retry.
    bool is_unchecked = false;
    bool has_receipt = false;
    std::optional<LogIndex> lookup_index;
    Duration retry_time{};
  };
  struct Attempt {
    std::vector<Payment*> payments;
    std::vector<TestTransfer> transfers;  // One per payment.
    ReferenceQuery query;
    std::vector<ReferenceAnswer> answers;
  };

  void send_next_request();
  void create_payment();
  Timestamp draw_created_at();
  Duration get_window() const;
  // Returns two different voters, or the only one.
  std::vector<ReplicaId> draw_voters();
  void send_unchecked_attempt(Payment& payment);
  void start_attempt(const std::vector<Payment*>& payments);
  void send_attempt(const Attempt& attempt);
  void send_version_4_attempt(Attempt attempt);
  void send_batch(const SharedBatch& batch, const std::vector<Payment*>& payments,
                  std::optional<LogIndex> lookup_index, const std::vector<ReferenceCheck>& checks);
  void look_up_payment(Payment& payment);

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  size_t member_index_;
  std::string member_;
  std::deque<Payment> payments_;
  size_t numbered_transfer_count_ = 0;
  size_t withheld_batch_count_ = 0;
  bool is_stopped_ = false;
};

// Stops the new payments of `clients`, and waits until each of them is finished.
void finish_workload(SimulatedCluster& cluster, std::deque<CheckedClient>& clients);

}  // namespace lemark::simulation
