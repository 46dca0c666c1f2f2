#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

std::string describe_location(SourceLocation location) {
  return fmt::format("the condition at {}:{}", location.file_name(), location.line());
}

}  // namespace

std::map<std::string, Scenario>& get_scenarios() {
  static std::map<std::string, Scenario> scenarios;
  return scenarios;
}

Script::Script(uint64_t seed) : options_(make_cluster_options(1)) {
  options_.seed = seed;
  options_.is_verbose = std::getenv("LEMARK_VERBOSE") != nullptr;
}

void Script::run_scenario(const Scenario& scenario) {
  scenario.run_script(*this);
  repair_cluster();
  audit_ledger(get_cluster());
  get_cluster().get_trace_monitor().finish_validation();
}

void Script::repair_cluster() {
  heal_network();
  for (const ReplicaId replica : list_replica_ids(get_cluster().get_replicas()))
    get_host(replica).clear_faults();
  start_processes(all_replicas);
  wait_until_converged();
  commit_transfer();
}

void Script::start_replicas(size_t replica_count) {
  options_.replica.genesis.replicas = make_test_genesis(replica_count, 1).replicas;
  cluster_.emplace(options_);
  cluster_->set_event_observer(event_observer_);
  get_network().set_filter([this](const Packet& packet) {
    const auto rule = std::ranges::find_if(rules_, [&](const MessageRule& candidate) {
      return contains_replica(candidate.senders, packet.sender) &&
             contains_replica(candidate.receivers, packet.receiver) && candidate.matches_packet(packet);
    });
    return rule == rules_.end() ? FilterAction::deliver : rule->action;
  });
}

void Script::start_cluster(size_t replica_count) {
  start_replicas(replica_count);
  elect_leader(0);
  wait_until_converged();
  commit_transfer();
  wait_until_converged();
  run_for(200ms);
}

ReplicaStatus Script::get_status(ReplicaId replica) {
  return get_host(replica).is_running() ? get_host(replica).get_status() : ReplicaStatus{.role = "down"};
}

void Script::wait_until(const std::function<bool()>& condition, SourceLocation location) {
  simulation::wait_until(get_cluster(), condition, describe_location(location));
}

void Script::wait_for_step(ReplicaId replica, Step step, SourceLocation location) {
  const uint64_t initial_count = get_step_count(replica, step);
  wait_until([&] { return get_step_count(replica, step) > initial_count; }, location);
}

void Script::wait_until_converged(ReplicaSet replicas) {
  simulation::wait_until_converged(get_cluster(), replicas & get_cluster().get_replicas());
}

void Script::crash_replicas(ReplicaSet replicas, CrashKind kind) {
  for (const ReplicaId replica : list_replica_ids(replicas & get_cluster().get_replicas())) {
    get_host(replica).crash_process(kind);
  }
}

void Script::start_processes(ReplicaSet replicas) {
  for (const ReplicaId replica : list_replica_ids(replicas & get_cluster().get_replicas())) {
    get_host(replica).start_process();
  }
}

void Script::vouch_for_signers(ReplicaSet replicas) {
  for (const ReplicaId replica : list_replica_ids(replicas & get_cluster().get_replicas()))
    get_host(replica).vouch_for_signer();
}

void Script::elect_leader(ReplicaId replica, SourceLocation location) {
  drop_messages<PreVoteRequest>(~to_replica_set(replica));
  wait_for_step(replica, Step::become_leader, location);
  rules_.pop_back();
}

std::vector<Packet> Script::wait_for_held_packets(SourceLocation location) {
  std::vector<Packet> packets;
  wait_until([&] { return !(packets = get_network().take_held_packets()).empty(); }, location);
  return packets;
}

void Script::heal_network() {
  clear_message_rules();
  get_network().unblock_links(all_replicas, all_replicas);
}

void Script::forge_message(ReplicaId sender, ReplicaId receiver, PeerMessage message) {
  auto [bytes, tail] =
      encode_envelope({get_cluster().get_trace_monitor().get_last_stamp(sender), std::move(message)});
  bytes.insert(bytes.end(), tail.data(), tail.data() + tail.size());
  get_network().inject_packet({sender, receiver, Channel::control, SharedBytes(std::move(bytes))});
  run_for(0us);
}

// The reply of the previous release has no round, and counts once it is repeated.
void Script::forge_empty_checkpoint_replies(ReplicaSet receivers) {
  run_for(options_.replica.heartbeat_interval);
  for (const ReplicaId receiver : list_replica_ids(receivers)) {
    for (const ReplicaId sender : list_replica_ids(get_cluster().get_replicas())) {
      for (int count = 0; count < 2; ++count) forge_message(sender, receiver, PreVoteReply{});
    }
  }
}

SharedBatch Script::make_batch(size_t transfer_count) {
  return make_transfer_batch(get_cluster(), fmt::format("batch{}", batch_count_++), transfer_count);
}

std::shared_ptr<const SubmitRecord> Script::submit_batch(ReplicaId replica, const SharedBatch& batch,
                                                         bool may_forward) {
  const auto record = std::make_shared<SubmitRecord>();
  const SubmitCallback callback = [record](SubmitUpdate update) {
    if (update.is_final) {
      record->final_update = std::move(update);
    } else {
      record->pending = update.pending;
    }
  };
  get_cluster().submit_batch(replica, batch, callback, may_forward, /*lookup_index=*/{},
                             record->is_cancelled);
  return record;
}

EntryId Script::append_batch(ReplicaId replica, const SharedBatch& batch) {
  const auto record = submit_batch(replica, batch);
  wait_until([&] { return !record->pending.empty(); });
  return record->pending.front().first_id;
}

SubmitUpdate Script::commit_batch(const SharedBatch& batch, ReplicaSet replicas) {
  return simulation::commit_batch(get_cluster(), batch, replicas);
}

EntryId Script::commit_transfer(ReplicaSet replicas) {
  return get_first_leaf(commit_batch(make_batch(), replicas)).id;
}

std::optional<TransferStatus> Script::read_status(ReplicaId replica,
                                                  std::variant<EntryId, ReferenceKey> key) {
  const Result<StatusAnswer> result = query_status(get_cluster(), replica, {std::move(key), true});
  const auto* answer = std::get_if<StatusAnswer>(&result);
  return answer == nullptr ? std::nullopt : std::optional(answer->status);
}

std::optional<int64_t> Script::read_settled_count(ReplicaId replica) {
  const Result<BalanceAnswer> result = query_balance(get_cluster(), replica, {"bank02", "EUR"});
  const auto* answer = std::get_if<BalanceAnswer>(&result);
  return answer == nullptr ? std::nullopt : std::optional(answer->balance_minor);
}

Leaf get_first_leaf(const SubmitUpdate& update) {
  LEMARK_REQUIRE(!update.receipts.empty());
  return parse_leaf(update.receipts.front().receipts.leaves.get_leaf(0));
}

ReferenceKey get_reference_key(const SharedBatch& batch) {
  const TransferFields& fields = batch->items.front().fields;
  return {std::string(fields.member), std::string(fields.reference), fields.created_at};
}

}  // namespace lemark::simulation
