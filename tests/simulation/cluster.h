#pragma once

#include <set>

#include "receipt/recovery.h"
#include "simulation/host.h"
#include "simulation/network.h"
#include "simulation/promise_checker.h"
#include "simulation/trace_monitor.h"

namespace lemark::simulation {

constexpr const char* archive_directory = "/archive";

struct ClusterOptions {
  uint64_t seed = 1;
  // Shared by all replicas, at first those of `genesis`. The ID is set per replica.
  ReplicaOptions replica;
  HostLatencies latencies;
  NetworkConditions network;
  // The replicas share two directory archives.
  bool has_archives = false;
  // A power loss also discards the replica's latest trace events.
  bool loses_trace_tails = false;
  // The random simulation may damage any number of replicas, and then checks safety but not progress.
  bool damages_majority = false;
  // The random simulation adds, promotes, demotes and removes replicas.
  bool changes_replicas = false;
  // The random simulation reverts the disk of one replica, repeatedly.
  bool reverts_replica = false;
  // The random simulation adds a CheckedClient for each member.
  bool has_checked_clients = false;
  // The random simulation adds a QueueClient for each member. It needs rules version 2.
  bool has_queue_clients = false;
  bool is_verbose = false;
  // The leaves of the resume checkpoints in `replica`'s history, whose IDs replicas answer as invalid.
  std::vector<Bytes> resume_leaves;
};

// Runs inside the replica's step, so it must not change the cluster, but may schedule events.
using EventObserver = std::function<void(ReplicaId, const TraceEvent&)>;

// Options for `replica_count` replicas and three members, with production timeouts and small files.
ClusterOptions make_cluster_options(size_t replica_count);

// Replicas on simulated hosts. Every trace event is validated, and every answer to a client is checked.
class SimulatedCluster final : private HostObserver {
 public:
  // Starts all replicas, after `prepare_hosts` if that is set.
  explicit SimulatedCluster(const ClusterOptions& options,
                            const std::function<void(SimulatedCluster&)>& prepare_hosts = nullptr);

  SimulationContext& get_context() { return context_; }
  SimulatedNetwork& get_network() { return network_; }
  PromiseChecker& get_checker() { return checker_; }
  TraceMonitor& get_trace_monitor() { return trace_monitor_; }
  const ClusterOptions& get_options() const { return options_; }
  bool has_host(ReplicaId replica) const { return hosts_.contains(replica); }
  SimulatedHost& get_host(ReplicaId replica) { return *hosts_.at(replica); }
  SimulatedFileSystem& get_archive_disk(size_t archive_index) { return archive_disks_.at(archive_index); }
  // The longest history that any replica has known. Each replica that it adds gets a running host.
  const ConfigurationHistory& get_configurations() const { return history_; }
  // The voters and learners of the latest configuration. A removed replica's host runs on until it crashes.
  ReplicaSet get_replicas() const { return history_.get_latest().get_replica_set(); }
  // The voters that progress may depend on: those of the latest two configurations and of the last proposal.
  std::vector<ReplicaSet> list_voter_sets() const;
  bool contains_all_majorities(ReplicaSet replicas) const;
  // The running leader with the highest term among `candidates`, or no_replica.
  ReplicaId find_leader(ReplicaSet candidates = ~ReplicaSet{0});

  // The replicas that have led a term from `first_term` through `last_term`.
  ReplicaSet get_leaders(Term first_term, Term last_term) const;

  // The first term after `term` that has had a leader, or term + 1.
  Term find_next_led_term(Term term) const {
    for (const Recovery& recovery : list_recoveries(history_)) {
      if (term <= recovery.resume_id.term)
        return (term < recovery.resume_id.term ? term : recovery.get_base_term()) + 1;
    }
    const auto next = led_terms_.upper_bound(term);
    return next == led_terms_.end() ? term + 1 : next->first;
  }

  // Client requests. A request arrives after a network delay, and its callback may never run.
  void submit_batch(ReplicaId replica, const SharedBatch& batch, SubmitCallback callback,
                    bool may_forward = false, std::optional<LogIndex> lookup_index = {},
                    const std::shared_ptr<const std::atomic<bool>>& is_cancelled = {},
                    const std::vector<ReferenceCheck>& reference_checks = {});
  // From now on, submit_batch uses SimulatedHost::post_submission.
  void enable_admission_control() { has_admission_control_ = true; }
  void check_references(ReplicaId replica, const std::string& member, const ReferenceQuery& query,
                        Callback<ReferenceAnswer> callback);
  void read_balance(ReplicaId replica, const BalanceQuery& query, Callback<BalanceAnswer> callback);
  void read_status(ReplicaId replica, const StatusQuery& query, Callback<StatusAnswer> callback);
  void read_feed(ReplicaId replica, const WatchQuery& query, Callback<WatchAnswer> callback);
  // For a request whose caller checks the answer.
  void send_request(ReplicaId replica, std::function<void(Replica&)> call);
  // The governors sign `proposal`. The callback may never run.
  void submit_proposal(ReplicaId replica, const Proposal& proposal, Callback<std::string> callback);

  void set_event_observer(EventObserver observer) { event_observer_ = std::move(observer); }

 private:
  void handle_sent_message(ReplicaId sender, ReplicaId receiver, Channel channel, SharedBytes bytes) override;
  PartialMessage get_partial_message(ReplicaId sender, ReplicaId receiver, Channel channel) const override {
    return network_.get_partial_message(sender, receiver, channel);
  }
  uint64_t get_connection_generation(ReplicaId replica, ReplicaId peer) const override {
    return network_.get_connection_generation(replica, peer);
  }
  void handle_trace_event(ReplicaId replica, const TraceEvent& event) override;
  void handle_finished_task(ReplicaId replica) override;
  // lemarkd syncs its predecessor's trace before it replaces the signer's state file.
  void handle_process_start(ReplicaId replica) override {
    network_.reset_connections(replica);
    trace_monitor_.flush_events(replica);
  }
  void handle_process_end(ReplicaId replica, CrashKind kind) override;
  void handle_halt(ReplicaId replica, const Error& error) override;
  void handle_illegal_answer(ReplicaId replica, const TraceEvent& event, std::string_view reason) override;

  // Whether `replica` has dropped its log after a refusal, while a correct majority has committed `index`.
  bool is_refetching(ReplicaId replica, LogIndex index);
  void add_host(ReplicaId id);
  void adopt_configurations(const ConfigurationHistory& history);
  void deliver_packet(const Packet& packet);

  ClusterOptions options_;
  ConfigurationHistory history_;
  ReplicaSet proposed_voters_ = 0;
  SimulationContext context_;
  SimulatedNetwork network_;
  PromiseChecker checker_;
  TraceMonitor trace_monitor_;
  EventObserver event_observer_;
  bool has_admission_control_ = false;
  std::map<Term, ReplicaId> leaders_;
  std::map<Term, ReplicaId> led_terms_;
  std::array<SimulatedFileSystem, 2> archive_disks_{SimulatedFileSystem(1), SimulatedFileSystem(2)};
  std::map<ReplicaId, std::unique_ptr<SimulatedHost>> hosts_;
};

}  // namespace lemark::simulation
