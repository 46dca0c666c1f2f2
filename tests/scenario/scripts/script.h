#pragma once

#include <experimental/source_location>

#include "simulation/cluster_operations.h"
#include "simulation/messages.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {

class Script;

// clang-tidy 14 cannot parse std::source_location.
using SourceLocation = std::experimental::source_location;

struct Scenario {
  void (*run_script)(Script&) = nullptr;
  uint64_t seed_count = 1;
};

std::map<std::string, Scenario>& get_scenarios();

constexpr ReplicaSet all_replicas = ~ReplicaSet{0};

constexpr ReplicaSet make_set(std::initializer_list<ReplicaId> replicas) {
  ReplicaSet set = 0;
  for (const ReplicaId replica : replicas) set |= to_replica_set(replica);
  return set;
}

// What a client has received for one submitted batch.
struct SubmitRecord {
  std::vector<PendingRun> pending;
  std::optional<SubmitUpdate> final_update;
  std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();

  void cancel_request() const { *is_cancelled = true; }
  bool has_receipts() const { return final_update && !final_update->receipts.empty(); }
};

// The commands of a scenario. Failures throw SimulationFailure. The environment variable LEMARK_VERBOSE
// prints every message and step.
class Script {
 public:
  explicit Script(uint64_t seed);

  // Runs the script, repairs the cluster, audits the ledger and finishes trace validation.
  void run_scenario(const Scenario& scenario);
  // Ends all faults, restarts all replicas that are down, and commits one more transfer.
  void repair_cluster();
  // Call it before the script starts the replicas.
  void set_event_observer(EventObserver observer) { event_observer_ = std::move(observer); }

  // Changes take effect at start_cluster, which replaces the replicas in `genesis`.
  ClusterOptions& get_options() { return options_; }
  // Starts the replicas, without waiting for an election.
  void start_replicas(size_t replica_count);
  // Starts the replicas, and waits until r0 leads and all have committed one transfer.
  void start_cluster(size_t replica_count);

  SimulatedCluster& get_cluster() { return cluster_.value(); }
  SimulatedNetwork& get_network() { return get_cluster().get_network(); }
  SimulatedHost& get_host(ReplicaId replica) { return get_cluster().get_host(replica); }
  ReplicaStatus get_status(ReplicaId replica);
  uint64_t get_counter(std::string_view name) { return get_cluster().get_context().get_counter(name); }
  uint64_t get_step_count(ReplicaId replica, Step step) { return get_host(replica).get_step_count(step); }

  void run_for(Duration duration) { get_cluster().get_context().run_for(duration); }
  void wait_until(const std::function<bool()>& condition,
                  SourceLocation location = SourceLocation::current());
  // Returns directly after the task in which `replica` next takes `step`.
  void wait_for_step(ReplicaId replica, Step step, SourceLocation location = SourceLocation::current());
  void wait_until_converged(ReplicaSet replicas = all_replicas);

  void crash_replicas(ReplicaSet replicas, CrashKind kind = CrashKind::power_loss);
  void start_processes(ReplicaSet replicas);
  // The operator confirms that no disk of `replicas` was restored.
  void vouch_for_signers(ReplicaSet replicas);
  // Drops the pre-votes of all others until `replica` leads a new term.
  void elect_leader(ReplicaId replica, SourceLocation location = SourceLocation::current());

  template <typename... Messages>
  void drop_messages(ReplicaSet senders, ReplicaSet receivers = all_replicas) {
    rules_.push_back({senders, receivers, is_message<Messages...>, FilterAction::drop});
  }
  template <typename... Messages>
  void hold_messages(ReplicaSet senders, ReplicaSet receivers = all_replicas) {
    rules_.push_back({senders, receivers, is_message<Messages...>, FilterAction::hold});
  }
  // Returns the held packets, once there is at least one.
  std::vector<Packet> wait_for_held_packets(SourceLocation location = SourceLocation::current());
  void clear_message_rules() { rules_.clear(); }
  // Removes all partitions and message rules.
  void heal_network();
  // Delivers `message` as if from `sender`, a bad replica that uses its own key.
  void forge_message(ReplicaId sender, ReplicaId receiver, PeerMessage message);
  // Every peer reports an empty log to `receivers`, so that CheckpointSurvey delays none of their steps.
  void forge_empty_checkpoint_replies(ReplicaSet receivers);

  SharedBatch make_batch(size_t transfer_count = 1);
  // Sends one request, and does not wait.
  std::shared_ptr<const SubmitRecord> submit_batch(ReplicaId replica, const SharedBatch& batch,
                                                   bool may_forward = false);
  // Submits to the leader `replica`, and returns the ID of the first transfer once it is pending.
  EntryId append_batch(ReplicaId replica, const SharedBatch& batch);
  SubmitUpdate commit_batch(const SharedBatch& batch, ReplicaSet replicas = all_replicas);
  // Commits a new transfer, and returns its ID.
  EntryId commit_transfer(ReplicaSet replicas = all_replicas);
  // Returns nothing if the replica refuses or does not answer.
  std::optional<TransferStatus> read_status(ReplicaId replica, std::variant<EntryId, ReferenceKey> key);
  // The number of settled transfers of make_batch, which is the balance of bank02.
  std::optional<int64_t> read_settled_count(ReplicaId replica);

 private:
  struct MessageRule {
    ReplicaSet senders = 0;
    ReplicaSet receivers = 0;
    bool (*matches_packet)(const Packet&) = nullptr;
    FilterAction action = FilterAction::drop;
  };

  ClusterOptions options_;
  std::vector<MessageRule> rules_;
  EventObserver event_observer_;
  size_t batch_count_ = 0;
  std::optional<SimulatedCluster> cluster_;
};

// Requires that no replica of `group` leads, issues a receipt or answers a read.
void require_group_is_silent(Script& script, ReplicaSet group);
Leaf get_first_leaf(const SubmitUpdate& update);
ReferenceKey get_reference_key(const SharedBatch& batch);

}  // namespace lemark::simulation

// Defines and registers a scenario, which runs with the seeds 1 to `seed_count`. Its body gets `script`.
#define LEMARK_SCENARIO(name, seed_count)                                \
  static void name(Script& script);                                      \
  [[maybe_unused]] static const bool is_##name##_registered =            \
      get_scenarios().emplace(#name, Scenario{name, seed_count}).second; \
  static void name(Script& script)

#define LEMARK_REQUIRE(condition) \
  require_condition(static_cast<bool>(condition), "{}:{}: expected {}", __FILE__, __LINE__, #condition)
