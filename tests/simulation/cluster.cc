#include "simulation/cluster.h"

#include <spdlog/spdlog.h>

#include "simulation/messages.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark::simulation {

ClusterOptions make_cluster_options(size_t replica_count) {
  ClusterOptions options;
  options.replica.genesis = make_test_genesis(replica_count, 3);
  options.replica.data_directory = "/data";
  options.replica.signer_directory = "/signer";
  options.replica.log.segment_bytes = 64 << 10;
  options.replica.topology = Topology::site_relays;
  return options;
}

SimulatedCluster::SimulatedCluster(const ClusterOptions& options,
                                   const std::function<void(SimulatedCluster&)>& prepare_hosts)
    : options_(options),
      history_(options.replica.configuration_history.value_or(ConfigurationHistory(options.replica.genesis))),
      context_(options.seed, options.is_verbose),
      network_(context_, options.network, [this](const Packet& packet) { deliver_packet(packet); }),
      checker_(context_, options.replica.genesis),
      trace_monitor_(context_, options.loses_trace_tails) {
  spdlog::set_level(options.is_verbose ? spdlog::level::debug : spdlog::level::off);
  for (SimulatedFileSystem& disk : archive_disks_) disk.create_directories(archive_directory);
  for (uint64_t number = 1; number <= history_.get_latest().number; ++number)
    checker_.record_configuration(*history_.find_configuration(number));
  if (prepare_hosts) {
    for (const ReplicaId id : list_replica_ids(get_replicas())) add_host(id);
    prepare_hosts(*this);
  }
  for (const ReplicaId id : list_replica_ids(get_replicas())) {
    if (!hosts_.contains(id)) add_host(id);
    get_host(id).start_process();
  }
}

void SimulatedCluster::add_host(ReplicaId id) {
  HostObserver& observer = *this;
  ReplicaOptions replica_options = options_.replica;
  replica_options.id = id;
  replica_options.configuration_history = history_;
  for (SimulatedFileSystem& disk : std::span(archive_disks_).first(options_.has_archives ? 2 : 0)) {
    replica_options.history.archives.push_back(
        make_directory_archive(disk, archive_directory, format_replica_name(id)));
  }
  hosts_[id] = std::make_unique<SimulatedHost>(context_, observer, replica_options, options_.latencies);
}

void SimulatedCluster::adopt_configurations(const ConfigurationHistory& history) {
  for (uint64_t number = history_.get_latest().number + 1; number <= history.get_latest().number; ++number) {
    checker_.record_configuration(*history.find_configuration(number));
  }
  history_ = history;
  for (const ReplicaId id : list_replica_ids(get_replicas())) {
    if (hosts_.contains(id)) continue;
    add_host(id);
    context_.schedule_event(0us, [this, id] { get_host(id).start_process(); });
  }
}

std::vector<ReplicaSet> SimulatedCluster::list_voter_sets() const {
  const Configuration& latest = history_.get_latest();
  std::vector<ReplicaSet> voter_sets = {latest.get_voters()};
  if (latest.number > 0 && history_.find_resume_checkpoint(latest.number - 1) == nullptr)
    voter_sets.push_back(history_.find_configuration(latest.number - 1)->get_voters());
  if (proposed_voters_ != 0) voter_sets.push_back(proposed_voters_);
  return voter_sets;
}

bool SimulatedCluster::contains_all_majorities(ReplicaSet replicas) const {
  return std::ranges::all_of(list_voter_sets(),
                             [replicas](ReplicaSet voters) { return contains_majority(replicas, voters); });
}

void SimulatedCluster::submit_proposal(ReplicaId replica, const Proposal& proposal,
                                       Callback<std::string> callback) {
  proposed_voters_ = proposal.configuration.get_voters();
  send_request(replica, [signed_proposal = sign_test_proposal(proposal), callback = std::move(callback)](
                            Replica& target) { target.submit_proposal(signed_proposal, callback); });
}

ReplicaSet SimulatedCluster::get_leaders(Term first_term, Term last_term) const {
  ReplicaSet leaders = 0;
  for (const auto& [term, leader] : led_terms_) {
    if (term >= first_term && term <= last_term) leaders |= to_replica_set(leader);
  }
  return leaders;
}

ReplicaId SimulatedCluster::find_leader(ReplicaSet candidates) {
  for (auto leader = leaders_.rbegin(); leader != leaders_.rend(); ++leader) {
    const auto [term, id] = *leader;
    if (!contains_replica(candidates, id) || !get_host(id).is_running()) continue;
    const ReplicaStatus status = get_host(id).get_status();
    if (status.role == "leader" && status.term == term) return id;
  }
  return no_replica;
}

void SimulatedCluster::send_request(ReplicaId replica, std::function<void(Replica&)> call) {
  const NetworkConditions& conditions = network_.get_conditions();
  context_.schedule_event(context_.get_random().draw_duration(0us, conditions.max_latency),
                          [this, replica, call = std::move(call)] { get_host(replica).post_call(call); });
}

void SimulatedCluster::submit_batch(ReplicaId replica, const SharedBatch& batch, SubmitCallback callback,
                                    bool may_forward, std::optional<LogIndex> lookup_index,
                                    const std::shared_ptr<const std::atomic<bool>>& is_cancelled,
                                    const std::vector<ReferenceCheck>& reference_checks) {
  checker_.record_condition(batch);
  const SubmitCallback handle_update = [=, this, callback = std::move(callback)](SubmitUpdate update) {
    context_.log_line("r{} answers the batch of {}: {} pending, {} receipt runs, {} expired, error: {}",
                      replica, batch->items.front().fields.reference, update.pending.size(),
                      update.receipts.size(), update.expired_offsets.size(),
                      update.error ? update.error->what() : "none");
    // A job can run this, and the checks of the receipts are not its cost.
    const int64_t replica_check_count = signature_check_count;
    checker_.record_submit_update(batch, update);
    signature_check_count = replica_check_count;
    callback(std::move(update));
  };
  const Submission submission{batch,           handle_update,           may_forward,
                              lookup_index,    /*omits_pending=*/false, is_cancelled,
                              reference_checks};
  if (!has_admission_control_)
    return send_request(replica, [submission](Replica& target) { target.submit_batch(submission); });
  context_.schedule_event(context_.get_random().draw_duration(0us, network_.get_conditions().max_latency),
                          [=, this] { get_host(replica).post_submission(submission); });
}

void SimulatedCluster::check_references(ReplicaId replica, const std::string& member,
                                        const ReferenceQuery& query, Callback<ReferenceAnswer> callback) {
  send_request(replica, [=, callback = std::move(callback)](Replica& target) {
    target.check_references(member, query, callback);
  });
}

void SimulatedCluster::read_balance(ReplicaId replica, const BalanceQuery& query,
                                    Callback<BalanceAnswer> callback) {
  send_request(replica, [=, this, callback = std::move(callback)](Replica& target) {
    target.read_balance(query,
                        [=, this, index = checker_.get_known_commit_index()](Result<BalanceAnswer> result) {
                          if (const auto* answer = std::get_if<BalanceAnswer>(&result))
                            checker_.record_balance(query, index, *answer);
                          callback(std::move(result));
                        });
  });
}

void SimulatedCluster::read_status(ReplicaId replica, const StatusQuery& query,
                                   Callback<StatusAnswer> callback) {
  send_request(replica, [=, this, callback = std::move(callback)](Replica& target) {
    target.read_status(
        query, [=, this, index = checker_.get_known_commit_index()](Result<StatusAnswer> result) {
          if (const auto* answer = std::get_if<StatusAnswer>(&result)) {
            const bool may_be_stale = query.allow_stale_absence && answer->status == TransferStatus::unknown;
            checker_.record_status(query, may_be_stale ? 0 : index, *answer);
          }
          callback(std::move(result));
        });
  });
}

void SimulatedCluster::read_feed(ReplicaId replica, const WatchQuery& query, Callback<WatchAnswer> callback) {
  send_request(replica, [=, this, callback = std::move(callback)](Replica& target) {
    target.read_feed(query, [=, this](Result<WatchAnswer> result) {
      if (const auto* answer = std::get_if<WatchAnswer>(&result)) checker_.record_feed_page(query, *answer);
      callback(std::move(result));
    });
  });
}

void SimulatedCluster::deliver_packet(const Packet& packet) {
  if (context_.is_verbose()) context_.log_line("    {}", describe_packet(packet));
  const auto host = hosts_.find(packet.receiver);
  if (host == hosts_.end() || !host->second->accepts_peer(packet.sender)) return;
  host->second->post_call(
      [packet](Replica& replica) { replica.handle_message(packet.sender, packet.bytes); });
}

void SimulatedCluster::handle_sent_message(ReplicaId sender, ReplicaId receiver, Channel channel,
                                           SharedBytes bytes) {
  network_.send_packet({sender, receiver, channel, std::move(bytes)});
}

void SimulatedCluster::handle_trace_event(ReplicaId replica, const TraceEvent& event) {
  trace_monitor_.record_event(replica, event);
  // A leader can send its first frame and crash before its task has finished.
  if (event.step == Step::become_leader) led_terms_.emplace(event.arguments[0], replica);
  if (event_observer_) event_observer_(replica, event);
}

// A replica with a log of an equivocating leader cannot tell where it differs, and fetches all of it again.
bool SimulatedCluster::is_refetching(ReplicaId replica, LogIndex index) {
  if (context_.get_counter("uncommitted_log_discarded") == 0 ||
      get_host(replica).get_step_count(Step::reject_message) == 0) {
    return false;
  }
  ReplicaSet holders = 0;
  for (const auto& [peer, host] : hosts_) {
    if (peer == trace_monitor_.get_excused_replica() || !host->is_running()) continue;
    const ReplicaStatus status = host->get_status();
    if (std::min(status.commit_index, status.durable_index) >= index) holders |= to_replica_set(peer);
  }
  return contains_majority(holders, history_.get_latest().get_voters());
}

// A restart replays the log, so after a power loss these checks compare receipts with the disk's content.
void SimulatedCluster::handle_finished_task(ReplicaId replica) {
  const ReplicaStatus status = get_host(replica).get_status();
  if (status.configuration_number > history_.get_latest().number)
    adopt_configurations(*get_host(replica).get_configurations());
  if (status.role == "leader" && leaders_.try_emplace(status.term, replica).first->second != replica) {
    context_.report_failure("P2: r{} is the second leader of term {}", replica, status.term);
  }
  const LogIndex certified_index = checker_.get_certified_index(replica);
  if (status.durable_index >= certified_index || get_host(replica).is_signer_stale()) return;
  if (!get_host(replica).is_damaged() && !is_refetching(replica, certified_index)) {
    context_.report_failure("P1: r{} co-signed a receipt at index {}, but its durable index is {}", replica,
                            certified_index, status.durable_index);
  } else if (status.role != "recovering" && status.term > 0) {
    context_.report_failure("P8: r{} co-signed a receipt at index {}, but is a {} with durable index {}",
                            replica, certified_index, status.role, status.durable_index);
  }
}

// The kernel closes the connections of a killed process. After a power loss, peers notice nothing.
void SimulatedCluster::handle_process_end(ReplicaId replica, CrashKind kind) {
  if (kind == CrashKind::power_loss)
    return trace_monitor_.lose_tail(replica, get_host(replica).load_backup_stamp());
  for (const auto& [peer, host] : hosts_) {
    if (peer == replica || network_.is_link_blocked(replica, peer)) continue;
    send_request(peer, [replica](Replica& target) { target.handle_disconnect(replica); });
  }
}

void SimulatedCluster::handle_halt(ReplicaId replica, const Error& error) {
  context_.report_failure("r{} halted: {}", replica, error.what());
}

void SimulatedCluster::handle_illegal_answer(ReplicaId replica, const TraceEvent& event,
                                             std::string_view reason) {
  if (event_observer_) event_observer_(replica, event);
  context_.report_failure("r{} withheld an answer: {}", replica, reason);
}

}  // namespace lemark::simulation
