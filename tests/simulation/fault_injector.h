#pragma once

#include "simulation/cluster.h"

namespace lemark::simulation {

// Injects random faults into a cluster. Each run enables a random subset of the kinds, so that some runs
// concentrate on a few. Only damage to directories is limited: to a minority of the replicas at a time,
// unless the cluster's options have damages_majority.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  // Repairs `replicas`, connects them with each other, and from then on injects no fault into them.
  void protect_replicas(ReplicaSet replicas);
  // Cuts the other replicas off until the next protect_replicas.
  void isolate_unprotected_replicas();
  // Excludes replicas with unused signer state, which counts as lost once a certificate exists.
  ReplicaSet get_undamaged_replicas();

 private:
  using Fault = void (FaultInjector::*)(ReplicaId);
  struct FaultKind {
    std::string_view counter_name;
    Fault inject;
  };

  void schedule_next_fault();
  void inject_fault(ReplicaId replica);
  void handle_trace_event(ReplicaId replica, const TraceEvent& event);
  void restart_stopped_replicas();
  // Alternates between a snapshot of the disk of `replica` and the reversion to one.
  void schedule_reversion(ReplicaId replica);
  // Runs `action` after a random fault duration.
  void schedule_repair(std::function<void()> action);
  void schedule_host_repair(ReplicaId replica);
  // `member`, and each other replica with a probability of 1/4.
  ReplicaSet draw_small_group(ReplicaId member);
  CrashKind draw_crash_kind();
  bool can_damage(ReplicaId replica);
  // Returns can_damage, and stops the process if that is true.
  bool stop_for_damage(ReplicaId replica);
  void block_links(ReplicaSet senders, ReplicaSet receivers, bool is_symmetric);

  void kill_process(ReplicaId replica);
  void cut_power(ReplicaId replica);
  void cut_power_of_group(ReplicaId replica);
  void crash_at_disk_call(ReplicaId replica);
  void crash_at_trace_event(ReplicaId replica);
  void pause_process(ReplicaId replica);
  void partition_network(ReplicaId replica);
  void partition_one_way(ReplicaId replica);
  void block_random_links(ReplicaId replica);
  void block_channel(ReplicaId replica);
  void degrade_network(ReplicaId replica);
  void jump_clock(ReplicaId replica);
  void step_shared_clock(ReplicaId replica);
  void stall_queue(ReplicaId replica);
  void delay_completions(ReplicaId replica);
  void fill_disk(ReplicaId replica);
  void fail_disk_calls(ReplicaId replica);
  void restore_stale_data(ReplicaId replica);
  void empty_data(ReplicaId replica);
  void corrupt_data(ReplicaId replica);
  void remove_signer_state(ReplicaId replica);
  void restore_signer_copy(ReplicaId replica);
  void mix_data_files(ReplicaId replica);
  void restore_data_of_peer(ReplicaId replica);
  void corrupt_signer_state(ReplicaId replica);
  void report_false_disconnect(ReplicaId replica);
  void replay_old_packets(ReplicaId replica);
  void fail_archive(ReplicaId replica);
  void hang_archive(ReplicaId replica);
  void hang_disk_reads(ReplicaId replica);
  void hand_over_leadership(ReplicaId replica);

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  std::vector<FaultKind> enabled_kinds_;
  Duration max_fault_interval_;
  Duration max_fault_duration_;
  uint64_t step_trigger_percent_;
  ReplicaSet protected_replicas_ = 0;

  std::map<ReplicaId, DirectoryImage> data_copies_;
  std::map<ReplicaId, DirectoryImage> signer_copies_;
  std::vector<DiskSnapshot> disk_snapshots_;
};

}  // namespace lemark::simulation
