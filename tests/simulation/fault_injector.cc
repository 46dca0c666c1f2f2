#include "simulation/fault_injector.h"

namespace lemark::simulation {
namespace {

// A fault directly after one of these steps is far likelier to find a bug than one at a random time.
constexpr std::array trigger_steps{
    Step::restart,      Step::grant_vote, Step::send_vote,      Step::become_leader,    Step::lower_mark,
    Step::truncate_log, Step::find_nonce, Step::restore_signer, Step::install_snapshot, Step::stage_quorum};

constexpr std::array all_queues{JobQueue::log,      JobQueue::log,         JobQueue::signer,
                                JobQueue::signer,   JobQueue::pool,        JobQueue::history,
                                JobQueue::snapshot, JobQueue::maintenance, JobQueue::archive};

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      max_fault_interval_(random_.draw_log_duration(200ms, 1600ms)),
      max_fault_duration_(random_.draw_log_duration(400ms, 3200ms)),
      step_trigger_percent_(random_.draw_in_range(0, 25)) {
  const std::vector<FaultKind> kinds{{"fault.kill", &FaultInjector::kill_process},
                                     {"fault.power_loss", &FaultInjector::cut_power},
                                     {"fault.group_power_loss", &FaultInjector::cut_power_of_group},
                                     {"fault.disk_call_crash", &FaultInjector::crash_at_disk_call},
                                     {"fault.trace_event_crash", &FaultInjector::crash_at_trace_event},
                                     {"fault.pause", &FaultInjector::pause_process},
                                     {"fault.partition", &FaultInjector::partition_network},
                                     {"fault.one_way_partition", &FaultInjector::partition_one_way},
                                     {"fault.random_links", &FaultInjector::block_random_links},
                                     {"fault.blocked_channel", &FaultInjector::block_channel},
                                     {"fault.degraded_network", &FaultInjector::degrade_network},
                                     {"fault.clock_jump", &FaultInjector::jump_clock},
                                     {"fault.shared_clock_step", &FaultInjector::step_shared_clock},
                                     {"fault.stalled_queue", &FaultInjector::stall_queue},
                                     {"fault.late_completions", &FaultInjector::delay_completions},
                                     {"fault.full_disk", &FaultInjector::fill_disk},
                                     {"fault.failing_disk", &FaultInjector::fail_disk_calls},
                                     {"fault.stale_data", &FaultInjector::restore_stale_data},
                                     {"fault.empty_data", &FaultInjector::empty_data},
                                     {"fault.corrupt_data", &FaultInjector::corrupt_data},
                                     {"fault.missing_signer_state", &FaultInjector::remove_signer_state},
                                     {"fault.copied_signer_state", &FaultInjector::restore_signer_copy},
                                     {"fault.mixed_data_files", &FaultInjector::mix_data_files},
                                     {"fault.data_of_peer", &FaultInjector::restore_data_of_peer},
                                     {"fault.corrupt_signer_state", &FaultInjector::corrupt_signer_state},
                                     {"fault.false_disconnect", &FaultInjector::report_false_disconnect},
                                     {"fault.replayed_packets", &FaultInjector::replay_old_packets},
                                     {"fault.archive_outage", &FaultInjector::fail_archive},
                                     {"fault.hung_archive", &FaultInjector::hang_archive},
                                     {"fault.hung_disk_reads", &FaultInjector::hang_disk_reads},
                                     {"fault.leader_transfer", &FaultInjector::hand_over_leadership}};
  const uint64_t enabled_percent = random_.draw_in_range(15, 90);
  while (enabled_kinds_.empty()) {
    std::ranges::copy_if(kinds, std::back_inserter(enabled_kinds_),
                         [&](const FaultKind&) { return random_.draw_percent(enabled_percent); });
  }
  cluster_.set_event_observer(
      [this](ReplicaId replica, const TraceEvent& event) { handle_trace_event(replica, event); });
  schedule_next_fault();
  restart_stopped_replicas();
  if (cluster_.get_options().reverts_replica)
    schedule_reversion(random_.draw_replica(cluster_.get_replicas()));
}

void FaultInjector::protect_replicas(ReplicaSet replicas) {
  context_.log_line("replicas {:b} are protected", replicas);
  protected_replicas_ = replicas;
  SimulatedNetwork& network = cluster_.get_network();
  network.unblock_links(replicas, replicas);
  network.set_filter(nullptr);
  network.set_conditions(cluster_.get_options().network);
  for (const ReplicaId replica : list_replica_ids(replicas & cluster_.get_replicas())) {
    cluster_.get_host(replica).clear_faults();
    cluster_.get_host(replica).start_process();
  }
}

void FaultInjector::isolate_unprotected_replicas() {
  context_.increment_counter("run.isolated_majority");
  cluster_.get_network().set_filter([this](const Packet& packet) {
    return contains_replica(protected_replicas_, packet.sender) ==
                   contains_replica(protected_replicas_, packet.receiver)
               ? FilterAction::deliver
               : FilterAction::drop;
  });
}

ReplicaSet FaultInjector::get_undamaged_replicas() {
  ReplicaSet replicas = 0;
  for (const ReplicaId replica : list_replica_ids(cluster_.get_replicas())) {
    const SimulatedHost& host = cluster_.get_host(replica);
    if (!host.is_damaged() && host.get_step_count(Step::save_signer) > 0) replicas |= to_replica_set(replica);
  }
  return replicas;
}

void FaultInjector::schedule_next_fault() {
  context_.schedule_event(random_.draw_duration(0us, max_fault_interval_), [this] {
    const ReplicaId leader = cluster_.find_leader();
    const bool targets_leader = leader != no_replica && random_.draw_percent(50);
    inject_fault(targets_leader ? leader : random_.draw_replica(cluster_.get_replicas()));
    schedule_next_fault();
  });
}

void FaultInjector::inject_fault(ReplicaId replica) {
  // A new replica is exempt until restart_stopped_replicas has copied its directories.
  if (contains_replica(protected_replicas_, replica) || !signer_copies_.contains(replica)) return;
  const FaultKind& kind = random_.draw_element(enabled_kinds_);
  context_.log_line("{} on r{}", kind.counter_name, replica);
  context_.increment_counter(kind.counter_name);
  (this->*kind.inject)(replica);
}

void FaultInjector::handle_trace_event(ReplicaId replica, const TraceEvent& event) {
  const bool is_trigger = std::ranges::count(trigger_steps, event.step) != 0;
  if (!is_trigger || !random_.draw_percent(step_trigger_percent_)) return;
  context_.schedule_event(random_.draw_log_duration(1us, 8ms), [this, replica] { inject_fault(replica); });
}

// Also takes the copies that later faults restore.
void FaultInjector::restart_stopped_replicas() {
  for (const ReplicaId replica : list_replica_ids(cluster_.get_replicas())) {
    SimulatedHost& host = cluster_.get_host(replica);
    const bool is_protected = contains_replica(protected_replicas_, replica);
    if (!host.is_running() && (is_protected || random_.draw_percent(protected_replicas_ == 0 ? 40 : 5))) {
      if (random_.draw_percent(10) && !is_protected) crash_at_disk_call(replica);
      host.start_process();
    }
    if (protected_replicas_ == 0 && random_.draw_percent(5)) host.vouch_for_signer();
    if (!signer_copies_.contains(replica) || (protected_replicas_ == 0 && random_.draw_percent(4))) {
      data_copies_[replica] = host.get_disk().copy_directory(host.get_options().data_directory);
      signer_copies_[replica] = host.get_disk().copy_directory(host.get_options().signer_directory);
    }
  }
  context_.schedule_event(random_.draw_log_duration(5ms, max_fault_duration_ / 4),
                          [this] { restart_stopped_replicas(); });
}

void FaultInjector::schedule_repair(std::function<void()> action) {
  context_.schedule_event(random_.draw_log_duration(max_fault_duration_ / 16, max_fault_duration_),
                          std::move(action));
}

void FaultInjector::schedule_host_repair(ReplicaId replica) {
  schedule_repair([this, replica] { cluster_.get_host(replica).clear_faults(); });
}

CrashKind FaultInjector::draw_crash_kind() {
  return random_.draw_percent(70) ? CrashKind::power_loss : CrashKind::kill;
}

ReplicaSet FaultInjector::draw_small_group(ReplicaId member) {
  const ReplicaSet half = random_.draw_number();
  return (half & random_.draw_number()) | to_replica_set(member);
}

void FaultInjector::block_links(ReplicaSet senders, ReplicaSet receivers, bool is_symmetric) {
  SimulatedNetwork& network = cluster_.get_network();
  network.block_links(senders, receivers);
  if (is_symmetric) network.block_links(receivers, senders);
  if (protected_replicas_ != 0) network.unblock_links(protected_replicas_, protected_replicas_);
  schedule_repair([=, &network] {
    network.unblock_links(senders, receivers);
    if (is_symmetric) network.unblock_links(receivers, senders);
  });
}

void FaultInjector::kill_process(ReplicaId replica) {
  cluster_.get_host(replica).crash_process(CrashKind::kill);
}

void FaultInjector::cut_power(ReplicaId replica) {
  cluster_.get_host(replica).crash_process(CrashKind::power_loss);
}

void FaultInjector::cut_power_of_group(ReplicaId replica) {
  const ReplicaSet group =
      random_.draw_percent(50) ? ~ReplicaSet{0} : random_.draw_number() | to_replica_set(replica);
  for (const ReplicaId member : list_replica_ids(group & cluster_.get_replicas() & ~protected_replicas_)) {
    cut_power(member);
  }
}

void FaultInjector::crash_at_disk_call(ReplicaId replica) {
  cluster_.get_host(replica).crash_at_disk_call(random_.draw_log_uniform(1, 32) - 1, draw_crash_kind());
}

void FaultInjector::crash_at_trace_event(ReplicaId replica) {
  cluster_.get_host(replica).crash_at_trace_event(random_.draw_log_uniform(1, 32), draw_crash_kind());
}

void FaultInjector::pause_process(ReplicaId replica) {
  cluster_.get_host(replica).set_paused(true);
  schedule_host_repair(replica);
}

void FaultInjector::partition_network(ReplicaId replica) {
  const ReplicaSet group = draw_small_group(replica);
  block_links(group, ~group, true);
}

void FaultInjector::partition_one_way(ReplicaId replica) {
  ReplicaSet group = draw_small_group(replica);
  if (random_.draw_percent(50)) group = ~group;
  block_links(group, ~group, false);
}

void FaultInjector::block_random_links(ReplicaId replica) {
  const ReplicaSet receivers = random_.draw_number();
  block_links(to_replica_set(replica), receivers, random_.draw_percent(50));
}

// One connection fails while the others to the same peers work.
void FaultInjector::block_channel(ReplicaId replica) {
  if (protected_replicas_ != 0) return;
  const Channel channel = random_.draw_element(std::array{Channel::control, Channel::frames, Channel::bulk});
  const ReplicaSet receivers = random_.draw_number() | random_.draw_number();
  cluster_.get_network().set_filter([=](const Packet& packet) {
    const bool is_blocked =
        packet.sender == replica && packet.channel == channel && contains_replica(receivers, packet.receiver);
    return is_blocked ? FilterAction::drop : FilterAction::deliver;
  });
  schedule_repair([this] {
    if (protected_replicas_ == 0) cluster_.get_network().set_filter(nullptr);
  });
}

void FaultInjector::degrade_network(ReplicaId /*replica*/) {
  if (protected_replicas_ != 0) return;
  NetworkConditions conditions = cluster_.get_options().network;
  conditions.loss_percent = random_.draw_in_range(0, 40);
  conditions.duplication_percent = random_.draw_in_range(0, 30);
  conditions.reorder_percent = random_.draw_in_range(0, 50);
  conditions.max_reorder_delay = random_.draw_log_duration(5ms, 5s);
  cluster_.get_network().set_conditions(conditions);
  schedule_repair([this] { cluster_.get_network().set_conditions(cluster_.get_options().network); });
}

// A time source that most replicas share. Nothing can confirm the time of the first entry.
void FaultInjector::step_shared_clock(ReplicaId replica) {
  const SimulatedHost& host = cluster_.get_host(replica);
  if (!host.is_running() || host.get_status().commit_index == 0) return;
  const Duration offset = random_.draw_percent(75) ? 8760h : -8760h;
  for (const ReplicaId peer : list_replica_ids(cluster_.get_replicas())) {
    if (peer != 0 && !random_.draw_percent(75)) continue;
    cluster_.get_host(peer).set_wall_clock_offset(offset);
    schedule_host_repair(peer);
  }
}

// Ledger time follows a short step of a majority's clocks, so only replica 0 makes steps of every size.
void FaultInjector::jump_clock(ReplicaId replica) {
  SimulatedHost& host = cluster_.get_host(replica);
  const bool is_forward = random_.draw_percent(50);
  const Duration size =
      random_.draw_log_duration(10ms, is_forward && replica != 0 ? Duration(4s) : Duration(240h));
  host.set_wall_clock_offset(is_forward ? size : -size);
  if (random_.draw_percent(50)) host.advance_monotonic_clock(random_.draw_log_duration(1ms, 240h));
  schedule_host_repair(replica);
}

void FaultInjector::stall_queue(ReplicaId replica) {
  SimulatedHost& host = cluster_.get_host(replica);
  if (host.is_running()) host.get_queues().set_stalled(random_.draw_element(all_queues), true);
  schedule_host_repair(replica);
}

void FaultInjector::delay_completions(ReplicaId replica) {
  SimulatedHost& host = cluster_.get_host(replica);
  if (host.is_running()) host.get_queues().set_completions_held(random_.draw_element(all_queues), true);
  schedule_host_repair(replica);
}

void FaultInjector::report_false_disconnect(ReplicaId replica) {
  const ReplicaId peer = random_.draw_replica(cluster_.get_replicas());
  if (peer == replica) return;
  cluster_.get_host(peer).post_call([replica](Replica& target) { target.handle_disconnect(replica); });
}

// The host of `replica` repeats messages that it has received at any earlier time.
void FaultInjector::replay_old_packets(ReplicaId replica) {
  for (const Packet& packet : cluster_.get_network().get_sent_packets()) {
    if (packet.receiver != replica || !random_.draw_percent(20)) continue;
    context_.schedule_event(random_.draw_duration(0us, 200ms),
                            [this, packet] { cluster_.get_network().inject_packet(packet); });
  }
}

void FaultInjector::hand_over_leadership(ReplicaId replica) {
  const ReplicaId target =
      random_.draw_percent(50) ? no_replica : random_.draw_replica(cluster_.get_replicas());
  cluster_.get_host(replica).post_call(
      [target](Replica& leader) { leader.hand_over_leadership(target, [](const Result<ReplicaId>&) {}); });
}

}  // namespace lemark::simulation
