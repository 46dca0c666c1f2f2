#pragma once

#include "simulation/cluster.h"

namespace lemark::simulation {

struct ResubmissionOptions {
  Duration resubmission_interval = 300ms;
  Duration poll_interval = 500ms;
  std::optional<Duration> attempt_timeout;  // An attempt is cancelled after this time.
  size_t payload_bytes = 0;
  bool changes_origin = false;      // Each resubmission goes to a random replica.
  std::optional<ReplicaId> origin;  // By default, the replica with the member's index.
};

// A member that ignores back pressure. It creates transfers at a set rate, resubmits each on a timer without
// cancelling the earlier attempt, and polls its status, until it has the receipt.
// Its scheduled events keep it alive.
class ResubmittingClient : public std::enable_shared_from_this<ResubmittingClient> {
 public:
  ResubmittingClient(SimulatedCluster& cluster, size_t member_index, ResubmissionOptions options);

  // With 0, the client only finishes its transfers.
  void set_transfers_per_second(int64_t rate);
  size_t get_unresolved_count() const { return unresolved_batches_.size(); }
  size_t get_receipt_count() const { return transfer_count_ - unresolved_batches_.size(); }
  // Of the receipted transfers.
  Duration get_max_latency() const { return max_latency_; }
  // The most by which a transfer's position among the receipts has exceeded its position among the transfers.
  size_t get_max_displacement() const { return max_displacement_; }
  // From now on, NOT_LEADER moves the client and that transfer to the replica that it names, as the API says.
  void follow_redirects() { follows_redirects_ = true; }

 private:
  void create_transfer();
  ReplicaId select_origin(bool is_resubmission);
  void submit_transfer(size_t number, bool is_resubmission);
  void send_attempt(size_t number, ReplicaId origin);
  void schedule_poll(size_t number);

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  std::string member_;
  ResubmissionOptions options_;
  ReplicaId origin_;
  int64_t transfers_per_second_ = 0;
  bool is_creating_ = false;
  size_t transfer_count_ = 0;
  bool follows_redirects_ = false;
  Duration max_latency_{};
  size_t max_displacement_ = 0;
  std::map<size_t, SharedBatch> unresolved_batches_;  // By the number of their only transfer.
};

}  // namespace lemark::simulation
